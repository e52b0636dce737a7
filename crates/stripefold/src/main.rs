//! The `stripefold` command.

fn main() {}
