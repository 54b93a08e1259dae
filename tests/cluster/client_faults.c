/* Faults of a client's machine, for LD_PRELOAD. Each is on while its file exists in the folder $FAULTS. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netdb.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))

/* The file grows by a byte each time, so that a test sees that it was reached. */
static int meets(const char* fault) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%s", getenv("FAULTS"), fault);
  const int saved = errno;
  const int file = open(path, O_WRONLY | O_APPEND);
  const int is_on = file >= 0 && write(file, ".", 1) == 1;
  if (file >= 0) REAL(close)(file);
  errno = saved;
  return is_on;
}

/* A file under a folder named "share" loses what was written, and says so only now, as on a full NFS server. */
static int loses_writes(int descriptor) {
  char link[64];
  char path[4096] = "";
  struct stat status;
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/share/") && fstat(descriptor, &status) == 0 &&
         S_ISREG(status.st_mode) && status.st_size > 0 && meets("full") && ftruncate(descriptor, 0) == 0;
}

static int fail_if(int has_failed, int result) {
  if (has_failed) errno = ENOSPC;
  return has_failed ? -1 : result;
}

int close(int descriptor) {
  const int has_failed = loses_writes(descriptor);
  return fail_if(has_failed, REAL(close)(descriptor));
}

int fclose(FILE* file) {
  const int has_failed = loses_writes(fileno(file));
  return fail_if(has_failed, REAL(fclose)(file));
}

/* It waits once its draft has been made. */
char* mkdtemp(char* name) {
  char* made = REAL(mkdtemp)(name);
  while (meets("slow-draft")) usleep(10000);
  return made;
}

int rename(const char* from, const char* to) {
  while (meets("slow-rename")) usleep(10000);
  return REAL(rename)(from, to);
}

/* No other machine sees a folder's lock. */
int flock(int descriptor, int operation) { return meets("other-machine") ? 0 : REAL(flock)(descriptor, operation); }

int stat(const char* path, struct stat* status) {
  const int result = REAL(stat)(path, status);
  if (result == 0 && meets("other-machine")) ++status->st_dev;
  return result;
}

/* The name at.ADDRESS stands for that address. */
int getaddrinfo(const char* host, const char* service, const struct addrinfo* hints, struct addrinfo** found) {
  if (strncmp(host, "at.", 3) == 0) host += 3;
  return meets("no-names") ? EAI_AGAIN : REAL(getaddrinfo)(host, service, hints, found);
}
