//! Runs the target that `STRIPEFOLD_FUZZ_TARGET` names under libFuzzer. `scripts/fuzz` starts it.
//!
//! A cluster takes too long to start for each input, so a thread keeps one running for a batch of
//! inputs. A failure can therefore depend on earlier inputs; `batch.hex` holds those of the batch.
#![no_main]

use std::fs::{self, File};
use std::io::Write;
use std::sync::OnceLock;
use std::sync::mpsc::{SyncSender, sync_channel};

use clap::ValueEnum;
use stripefold_sim::fuzzing::{FuzzTarget, mutate_input};

const BATCH_LENGTH: usize = 1000;
const BATCH_FILE_NAME: &str = "batch.hex";

/// `None` is received only after the input before it has been handled.
static INPUT_SENDER: OnceLock<SyncSender<Option<Vec<u8>>>> = OnceLock::new();

fn replay_batch(target: FuzzTarget, text: &str) {
    let parse_line = |line: &str| {
        let offsets = (0..line.len()).step_by(2);
        offsets.map(|offset| u8::from_str_radix(&line[offset..][..2], 16).unwrap()).collect()
    };
    target.run_inputs(&mut text.lines().map(parse_line));
}

fn start_target() {
    let name = std::env::var("STRIPEFOLD_FUZZ_TARGET").expect("STRIPEFOLD_FUZZ_TARGET is set");
    let target = FuzzTarget::from_str(&name, true).unwrap();
    if let Some(path) = std::env::var_os("STRIPEFOLD_FUZZ_REPLAY") {
        replay_batch(target, &fs::read_to_string(path).unwrap());
        std::process::exit(0);
    }
    fs::create_dir_all("corpus").unwrap();
    for (index, seed) in target.create_corpus().iter().enumerate() {
        fs::write(format!("corpus/seed-{index}"), seed).unwrap();
    }
    let (sender, receiver) = sync_channel(0);
    INPUT_SENDER.set(sender).unwrap();
    let run_batches = move || loop {
        let mut batch_file = File::create(BATCH_FILE_NAME).unwrap();
        let save_input = |input: &Vec<u8>| {
            let line: String = input.iter().map(|byte| format!("{byte:02x}")).collect();
            batch_file.write_all((line + "\n").as_bytes()).unwrap();
        };
        target.run_inputs(&mut receiver.iter().flatten().take(BATCH_LENGTH).inspect(save_input));
    };
    std::thread::Builder::new().stack_size(8 << 20).spawn(run_batches).unwrap();
}

libfuzzer_sys::fuzz_mutator!(|buffer: &mut [u8], length: usize, max_length: usize, seed: u32| {
    if seed.is_multiple_of(2) {
        return libfuzzer_sys::fuzzer_mutate(buffer, length, max_length);
    }
    let mut output = mutate_input(&buffer[..length], seed.into());
    output.truncate(max_length);
    buffer[..output.len()].copy_from_slice(&output);
    output.len()
});

libfuzzer_sys::fuzz_target!(init: start_target(), |input: &[u8]| {
    let sender = INPUT_SENDER.get().unwrap();
    sender.send(Some(input.to_vec())).unwrap();
    sender.send(None).unwrap();
});
