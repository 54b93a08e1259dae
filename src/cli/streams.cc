#include "cli/streams.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/file.h"
#include "base/late_errors.h"

namespace lazuli::cli {
namespace {

bool is_output_begun = false;

// After a call has failed: whether it would only have blocked, and now will not.
bool becomes_ready(int descriptor, int16_t events) {
  pollfd wanted{descriptor, events, 0};
  return errno == EAGAIN && poll(&wanted, 1, -1) > 0;
}

bool write_output(std::string_view text) {
  while (!text.empty()) {
    const ssize_t written = write(STDOUT_FILENO, text.data(), text.size());
    if (written >= 0) {
      text.remove_prefix(written);
    } else if (!becomes_ready(STDOUT_FILENO, POLLOUT)) {
      return false;
    }
  }
  return true;
}

}  // namespace

// Each is opened the wrong way round, so that using it still fails.
void reserve_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0) open("/dev/null", descriptor == STDIN_FILENO ? O_WRONLY : O_RDONLY);
  }
}

ssize_t read_input(std::span<char> buffer) {
  while (true) {
    const ssize_t size = read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size >= 0 || !becomes_ready(STDIN_FILENO, POLLIN)) return size;
  }
}

uint64_t input_bytes_left() {
  struct stat status{};
  if (fstat(STDIN_FILENO, &status) != 0 || !S_ISREG(status.st_mode)) return 0;
  return std::max<off_t>(0, status.st_size - lseek(STDIN_FILENO, 0, SEEK_CUR));
}

void print(std::string_view text) {
  is_output_begun = is_output_begun || !text.empty();
  if (!write_output(text)) throw Error("cannot write the output: {}", system_reason());
}

void finish_output() {
  if (is_output_begun && !has_taken_writes(STDOUT_FILENO))
    throw Error("cannot write the output: {}", system_reason());
}

bool has_printed() { return is_output_begun; }

void save_output(const std::string& path, std::string_view text) {
  const mode_t mask = umask(S_IRWXG | S_IRWXO);
  umask(mask);
  struct stat old{};
  save_file(path, text, stat(path.c_str(), &old) == 0 ? old.st_mode & ACCESSPERMS : DEFFILEMODE & ~mask);
}

std::FILE* input_file() {
  static std::FILE* const kFile = fopencookie(
      nullptr, "r",
      {.read = [](void* /*cookie*/, char* data, size_t size) { return read_input({data, size}); }});
  return kFile;
}

}  // namespace lazuli::cli
