#include "node/blobs/part_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/bytes.h"
#include "node/blobs/cipher.h"

namespace lazuli::node {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxPieceBytes = size_t{4} << 20;
constexpr off_t kFlushBytes = 8 << 20;
constexpr off_t kMostUnwrittenBytes = 4 * kFlushBytes;
// What snapshots leave free of the disk, which may be a replica's too: a part of it, up to a bound.
constexpr uint64_t kSpareParts = 8;
constexpr uint64_t kMostSpareBytes = uint64_t{2} << 30;
constexpr int kFolderFlags = O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC;

[[noreturn]] void fail(const fs::path& path) { throw Error("{}: {}", path.string(), system_reason()); }

// It is empty if the file ends at the offset, and that `may_end` it.
std::string read_at(const Descriptor& file, int64_t offset, size_t size, bool may_end = false) {
  std::string bytes(size, 0);
  for (size_t filled = 0; filled < size;) {
    const ssize_t count =
        pread(file.get(), &bytes[filled], size - filled, offset + static_cast<off_t>(filled));
    if (count == 0 && filled == 0 && may_end) return {};
    if (count == 0) throw LackingFile("it ends early");
    if (count < 0) throw Error("{}", system_reason());
    filled += count;
  }
  return bytes;
}

// A piece's tag stands for all of it, since nobody can forge one without the key.
Hash extend_hash(const Hash& so_far, std::string_view sealed) {
  return Hash::of(std::string(so_far.view()).append(sealed.substr(sealed.size() - kTagBytes)));
}

template <typename IsWanted>
Portion walk(const fs::path& path, const Hash& key, const std::optional<Hash>& expected, Bookmark& at,
             IsWanted is_wanted, int64_t portion_bytes = kPortionBytes) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file.valid() && (errno == ENOENT || errno == ENOTDIR)) throw LackingFile("{}", system_reason());
  if (!file.valid()) throw Error("{}", system_reason());
  Portion portion;
  for (const int64_t start = at.offset; at.offset - start < portion_bytes; ++at.pieces) {
    const std::string head = read_at(file, at.offset, sizeof(uint64_t), /*may_end=*/true);
    if (head.empty() && expected && at.hash != expected)
      throw LackingFile("it is not the part that the job's record names");
    if (head.empty()) return portion;
    const uint64_t size = ByteReader(head).word();
    if (size < kTagBytes || size > kMaxPieceBytes) throw LackingFile("it is damaged");
    const bool opens = is_wanted(at);
    const auto read_bytes = static_cast<int64_t>(opens ? size : kTagBytes);
    at.offset += static_cast<int64_t>(head.size() + size);
    std::string sealed = read_at(file, at.offset - read_bytes, read_bytes);
    at.hash = extend_hash(at.hash, sealed);
    if (!opens) continue;
    try {
      decrypt_piece(key, at.pieces, portion.pieces.emplace_back(std::move(sealed)));
    } catch (const Error& error) {
      throw LackingFile("{}", error.what());
    }
  }
  portion.next = at;
  return portion;
}

}  // namespace

bool is_file_name(std::string_view name) {
  return !name.empty() && name.find_first_not_of("0123456789abcdef-") == std::string_view::npos;
}

Hash hash_of_file(const fs::path& path) {
  Bookmark at;
  while (walk(path, {}, std::nullopt, at, [](const Bookmark& /*piece*/) { return false; }).next) {
  }
  return at.hash;
}

Portion read_portion(const Twins& paths, const Hash& key, const Hash& hash, Bookmark at,
                     uint64_t portion_bytes) {
  std::exception_ptr failure;
  for (const fs::path& path : paths) {
    try {
      Bookmark moved = at;
      return walk(
          path, key, hash, moved, [](const Bookmark& /*piece*/) { return true; },
          static_cast<int64_t>(std::min<uint64_t>(portion_bytes, kPortionBytes)));
    } catch (const LackingFile&) {
      if (!failure) failure = std::current_exception();
    } catch (const Error&) {
      failure = std::current_exception();
    }
  }
  std::rethrow_exception(failure);
}

Portion check_portion(const Twins& paths, const Hash& key, const Hash& hash, Bookmark at, uint32_t turn) {
  const auto has_turn = [&](const Bookmark& piece) {
    return turn != kNoTurn && (piece.offset < kPortionBytes || (piece.pieces + turn) % kTurnsToCheckAll == 0);
  };
  Portion checked;
  for (const fs::path& path : paths) {
    Bookmark moved = at;
    checked.next = walk(path, key, hash, moved, has_turn).next;
  }
  return checked;
}

size_t bytes_to_check(size_t file_bytes) {
  return std::min<size_t>(file_bytes, kPortionBytes + file_bytes / kTurnsToCheckAll);
}

SealedPiece FileSealer::seal(std::string piece) {
  SealedPiece sealed{.body = std::move(piece)};
  sealed.tag = encrypt_piece(key_, pieces_++, sealed.body);
  hash_ = extend_hash(hash_, sealed.tag);
  return sealed;
}

Descriptor open_job_folder(const fs::path& folder) {
  Descriptor outer(open(folder.parent_path().c_str(), kFolderFlags));
  if (!outer.valid()) return outer;
  return Descriptor(openat(outer.get(), folder.filename().c_str(), kFolderFlags));
}

void remove_job_folder(const fs::path& folder) {
  const Descriptor outer(open(folder.parent_path().c_str(), kFolderFlags));
  unlinkat(outer.get(), folder.filename().c_str(), AT_REMOVEDIR);
}

PartFileWriter::PartFileWriter(fs::path path, const std::string& suffix)
    : path_(std::move(path)), name_(path_.filename().string() + suffix) {
  std::error_code error;
  fs::create_directories(path_.parent_path(), error);
  if (error) throw Error("{}: {}", path_.parent_path().string(), error.message());
  folder_ = open_job_folder(path_.parent_path());
  if (!folder_.valid()) fail(path_.parent_path());
  require_room();
  file_ = Descriptor(openat(folder_.get(), name_.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                            S_IRUSR | S_IWUSR | S_IRGRP));
  if (!file_.valid()) fail(path_.parent_path());
}

void PartFileWriter::require_room() const {
  std::error_code error;
  const fs::space_info space = fs::space(path_.parent_path(), error);
  if (!error && space.available < std::min(space.capacity / kSpareParts, kMostSpareBytes))
    throw Error("{} is nearly full", path_.parent_path().parent_path().parent_path().string());
}

void PartFileWriter::append(const SealedPiece& piece) {
  require_room();
  ByteWriter size;
  size.word(piece.body.size() + piece.tag.size());
  write(size.view());
  write(piece.body);
  write(piece.tag);
  // Or else gigabytes would wait for finish(), which would hold up the disk's other users, and seem to hang.
  if (written_bytes_ < flushed_bytes_ + kFlushBytes) return;
  sync_file_range(file_.get(), flushed_bytes_, kFlushBytes, SYNC_FILE_RANGE_WRITE);
  flushed_bytes_ += kFlushBytes;
  if (flushed_bytes_ % kMostUnwrittenBytes == 0 && fdatasync(file_.get()) != 0) fail(path_.parent_path());
}

void PartFileWriter::write(std::string_view rest) {
  while (!rest.empty()) {
    const ssize_t count = ::write(file_.get(), rest.data(), rest.size());
    if (count < 0) fail(path_.parent_path());
    rest.remove_prefix(count);
    written_bytes_ += count;
  }
}

void PartFileWriter::finish() {
  if (fdatasync(file_.get()) != 0) fail(path_.parent_path());
  file_.close();
  const std::string name = path_.filename();
  if (name_ != name && renameat(folder_.get(), name_.c_str(), folder_.get(), name.c_str()) != 0)
    fail(path_.parent_path());
  fs::path folder = path_;
  for (int level = 0; level < 3; ++level) {
    folder = folder.parent_path();
    fsync(Descriptor(open(folder.c_str(), O_RDONLY | O_CLOEXEC)).get());
  }
}

void PartFileWriter::remove() {
  file_.close();
  unlinkat(folder_.get(), name_.c_str(), 0);
}

}  // namespace lazuli::node
