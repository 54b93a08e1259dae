/* Faults of the system, for LD_PRELOAD. Each is on while its file exists in the folder $FAULTS. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>

static int is_on(const char* fault) {
  char path[4096];
  const int saved = errno;
  snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), fault);
  const int found = access(path, F_OK) == 0;
  errno = saved;
  return found;
}

static int stalled(long call, int descriptor) {
  while (is_on("stall")) usleep(10000);
  return syscall(call, descriptor);
}

int fsync(int descriptor) { return stalled(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return stalled(SYS_fdatasync, descriptor); }

/* A node renames each file of its block cache, on its loop's thread. */
int rename(const char* from, const char* to) {
  while (is_on("freeze")) usleep(100000);
  return syscall(SYS_rename, from, to);
}

/* A worker can look at no file, so these two are fixed as it is forked. */
static int lacks_processes;
static int lacks_threads;

int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*run)(void*), void* argument) {
  if (lacks_threads) return EAGAIN;
  return ((typeof(&pthread_create))dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}

pid_t fork(void) {
  if (is_on("no-fork") || lacks_processes) {
    errno = EAGAIN;
    return -1;
  }
  const pid_t child = ((pid_t(*)(void))dlsym(RTLD_NEXT, "fork"))();
  if (child != 0) return child;
  lacks_threads = is_on("no-thread-in-worker");
  lacks_processes = is_on("no-fork-in-worker") || lacks_threads;
  return 0;
}

/* A full disk then looks like a quota, which the free space does not show. */
int statvfs(const char* path, struct statvfs* usage) {
  const int result = ((typeof(&statvfs))dlsym(RTLD_NEXT, "statvfs"))(path, usage);
  if (result == 0 && is_on("quota")) usage->f_bavail = usage->f_bfree = 1 << 20;
  return result;
}

/* Another program at once takes the room that a file gives up. */
int truncate(const char* path, off_t bytes) {
  const int result = syscall(SYS_truncate, path, bytes);
  if (result != 0 || !is_on("hog")) return result;
  char page[4096] = {0};
  snprintf(page, sizeof page, "%s-hog", path);
  const int hog = open(page, O_WRONLY | O_CREAT | O_APPEND, 0600);
  for (int pages = 0; pages < 8192 && write(hog, page, sizeof page) > 0;) ++pages;
  close(hog);
  return 0;
}

/* Only code needs fixed addresses. */
void* mmap(void* at, size_t bytes, int protection, int flags, int file, off_t offset) {
  if ((flags & MAP_FIXED_NOREPLACE) == 0 || !is_on("no-code"))
    return (void*)syscall(SYS_mmap, at, bytes, protection, flags, file, offset);
  errno = EEXIST;
  return MAP_FAILED;
}

/* "leap" is what a process sees after a pause of six minutes, and "slewed" after NTP has hurried it by a second. */
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock != CLOCK_MONOTONIC) return result;
  if (is_on("leap")) time->tv_sec += 360;
  if (is_on("slewed")) time->tv_sec += 1;
  return result;
}

int timerfd_settime(int timer, int flags, const struct itimerspec* setting, struct itimerspec* old) {
  struct itimerspec unslewed = *setting;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && unslewed.it_value.tv_sec > 1 && is_on("slewed"))
    unslewed.it_value.tv_sec -= 1;
  return syscall(SYS_timerfd_settime, timer, flags, &unslewed, old);
}
