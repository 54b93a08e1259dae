#include "store/spool.h"

#include <filesystem>

#include "base/descriptor.h"
#include "base/error.h"
#include "base/late_errors.h"
#include "store/limits.h"

namespace lazuli::store {
namespace {

constexpr size_t kMaxMemoryBytes = size_t{16} << 20;

[[noreturn]] void fail() {
  throw Error("cannot hold the result in a temporary file (set TMPDIR to choose where): {}", system_reason());
}

}  // namespace

void Spool::append(std::string_view bytes) {
  if (!file_ && start_.size() + bytes.size() <= kMaxMemoryBytes) {
    start_.append(bytes);
    return;
  }
  if (!file_) open();
  if (std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) != bytes.size()) fail();
}

void Spool::replay(const std::function<void(std::string_view)>& sink) {
  if (file_ && (std::fseek(file_.get(), 0, SEEK_SET) != 0 || !has_taken_writes(fileno(file_.get())))) fail();
  sink(start_);
  if (!file_) return;
  std::string buffer(kChunkBytes, '\0');
  while (const size_t size = std::fread(buffer.data(), 1, buffer.size(), file_.get())) {
    sink(std::string_view(buffer).substr(0, size));
  }
  if (std::ferror(file_.get()) != 0) fail();
}

void Spool::open() {
  std::string path = std::filesystem::temp_directory_path() / "lazuli-result-XXXXXX";
  const int descriptor = mkstemp(path.data());
  if (descriptor < 0) fail();
  std::filesystem::remove(path);
  file_.reset(fdopen(descriptor, "w+"));
  if (!file_) fail();
}

}  // namespace lazuli::store
