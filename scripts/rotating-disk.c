// A FUSE file in memory that has the timing of a hard disk, as the backing file of a loop device.
// It serves one request at a time, in the order of arrival, with a seek of 1/150 s and at 200 MB/s.
// The delays start with SIGUSR1 and end with SIGUSR2. Pages of zeros occupy no memory.
// Usage: rotating-disk -s -f FILE
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>

#define DISK_LENGTH (64LL << 30)
#define PAGE_LENGTH 4096
#define SEEK_NS (1000000000 / 150)
#define NS_PER_BYTE 5
// A request within this time of the previous one's end was already queued.
#define HANDOVER_NS 300000

static char *content;
static volatile sig_atomic_t has_delays;

static void switch_delays(int signal_number) { has_delays = signal_number == SIGUSR1; }

static long long read_clock_ns(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000LL + time.tv_nsec;
}

static void wait_for_transfer(long long start_ns, off_t offset, size_t length) {
    static long long head_offset, end_ns;
    if (!has_delays) return;
    // The head passes over a short gap without a seek.
    long long gap_ns = (offset - head_offset) * NS_PER_BYTE;
    if (start_ns > end_ns + HANDOVER_NS) end_ns = start_ns;
    end_ns += (gap_ns >= 0 && gap_ns < SEEK_NS ? gap_ns : SEEK_NS) + length * NS_PER_BYTE;
    head_offset = offset + length;
    struct timespec end = {end_ns / 1000000000, end_ns % 1000000000};
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &end, NULL) == EINTR) {}
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
    *status = (struct stat){.st_mode = S_IFREG | 0600, .st_nlink = 1, .st_size = DISK_LENGTH};
    return 0;
}

static int read_range(const char *path, char *buffer, size_t length, off_t offset,
                      struct fuse_file_info *file) {
    long long start_ns = read_clock_ns();
    if (offset + length > DISK_LENGTH) return -EINVAL;
    memcpy(buffer, content + offset, length);
    wait_for_transfer(start_ns, offset, length);
    return length;
}

static int write_range(const char *path, const char *buffer, size_t length, off_t offset,
                       struct fuse_file_info *file) {
    long long start_ns = read_clock_ns();
    if (offset + length > DISK_LENGTH) return -EINVAL;
    for (size_t done = 0; done < length; done += PAGE_LENGTH) {
        size_t part = length - done < PAGE_LENGTH ? length - done : PAGE_LENGTH;
        char *target = content + offset + done;
        if (memcmp(target, buffer + done, part)) memcpy(target, buffer + done, part);
    }
    wait_for_transfer(start_ns, offset, length);
    return length;
}

int main(int argument_count, char **arguments) {
    int flags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
    content = mmap(NULL, DISK_LENGTH, PROT_READ | PROT_WRITE, flags, -1, 0);
    if (content == MAP_FAILED) return perror("cannot map the disk's content"), 1;
    madvise(content, DISK_LENGTH, MADV_NOHUGEPAGE);
    prctl(PR_SET_TIMERSLACK, 1);
    signal(SIGUSR1, switch_delays);
    signal(SIGUSR2, switch_delays);
    struct fuse_operations operations = {
        .getattr = get_attributes, .read = read_range, .write = write_range};
    return fuse_main(argument_count, arguments, &operations, NULL);
}
