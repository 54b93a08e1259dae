#include "store/records/sqlite_salvage.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "base/descriptor.h"
#include "store/limits.h"
#include "store/records/record.h"
#include "store/records/sqlite_table.h"

namespace lazuli::store {
namespace {

constexpr uint64_t kSliceBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxRowBytes = 2 * kMaxTraceBytes;
// A table of one row is one page: among the first of a file, or the last of a restored dump.
constexpr uint64_t kNotePages = 16;

// The rest are from SQLite's file format.
constexpr uint64_t kDefaultPageBytes = 4096;  // A dump is restored with these.
constexpr size_t kPageSizeOffset = 16;
constexpr size_t kLogHeaderBytes = 32;
constexpr size_t kLogSaltOffset = 16;
constexpr size_t kFrameHeaderBytes = 24;
constexpr size_t kFrameSaltOffset = 8;
constexpr size_t kSaltBytes = 8;
// No page of a long value begins with this, so a user's bytes cannot pass for rows.
constexpr char kTableLeaf = 13;

uint64_t big_endian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

uint64_t sqlite_varint(ByteReader& in) {
  uint64_t value = 0;
  for (int i = 0; i < 8; ++i) {
    const uint8_t byte = in.byte();
    value = value << 7 | (byte & 0x7f);
    if (byte < 0x80) return value;
  }
  return value << 8 | in.byte();
}

// How much of a row is in its leaf. The rest is in a chain of further pages.
uint64_t bytes_in_leaf(uint64_t row_bytes, uint64_t page_bytes) {
  const uint64_t most = page_bytes - 35;
  if (row_bytes <= most) return row_bytes;
  const uint64_t least = (page_bytes - 12) * 32 / 255 - 23;
  const uint64_t filling = least + (row_bytes - least) % (page_bytes - 4);
  return filling <= most ? filling : least;
}

// The columns are the position, which takes no bytes, the key, the rank, the checksum and the value.
Record record_of(std::string_view row) {
  ByteReader in(row);
  sqlite_varint(in);
  std::array<uint64_t, 5> types{};
  for (uint64_t& type : types) type = sqlite_varint(in);
  const auto blob = [&](uint64_t type) { return std::string(in.raw((type - 12) / 2)); };
  const auto number = [&](uint64_t type) -> uint64_t {
    constexpr std::array<size_t, 7> kSizes = {0, 1, 2, 3, 4, 6, 8};
    return type < kSizes.size() ? big_endian(in.raw(kSizes.at(type))) : type - 8;
  };
  Record record;
  record.set_key(blob(types[1]));
  record.set_rank(number(types[2]));
  record.set_checksum(blob(types[3]));
  record.set_value(blob(types[4]));
  return record;
}

std::vector<std::string_view> cells_of(std::string_view leaf) {
  std::vector<std::string_view> cells;
  if (leaf.size() < 8 || leaf.front() != kTableLeaf) return cells;
  const size_t end = std::min<size_t>(8 + 2 * big_endian(leaf.substr(3, 2)), leaf.size());
  for (size_t pointer = 8; pointer < end; pointer += 2)
    cells.push_back(leaf.substr(std::min<size_t>(big_endian(leaf.substr(pointer, 2)), leaf.size())));
  return cells;
}

// The columns are the row's number, which takes no bytes, and the note.
std::optional<std::string> note_in(std::string_view cell) {
  try {
    ByteReader in(cell);
    const uint64_t row_bytes = sqlite_varint(in);
    sqlite_varint(in);
    ByteReader row(in.raw(row_bytes));
    sqlite_varint(row);
    if (sqlite_varint(row) != 0) return std::nullopt;
    const uint64_t type = sqlite_varint(row);
    const std::string_view value = row.rest();
    return type == 12 + 2 * value.size() ? std::optional(std::string(value)) : std::nullopt;
  } catch (const Error&) {
    return std::nullopt;
  }
}

}  // namespace

class SqliteSalvage::Reader {
 public:
  Reader(const std::filesystem::path& file, bool& has_skipped)
      : has_skipped_(has_skipped),
        database_(open_if_there(file)),
        log_(open_if_there(file.string() + "-wal")) {}

  [[nodiscard]] uint64_t bytes_read() const { return bytes_read_; }

  Layout layout() {
    Layout layout;
    const bool is_restored_dump = big_endian(read(database_, kPageSizeOffset, 2)) == kDefaultPageBytes;
    layout.page_bytes = is_restored_dump ? kDefaultPageBytes : kPageBytes;
    layout.pages = (size_of(database_) + layout.page_bytes - 1) / layout.page_bytes;
    const std::string salt = read(log_, kLogSaltOffset, kSaltBytes);
    const uint64_t frame_bytes = kFrameHeaderBytes + layout.page_bytes;
    for (uint64_t at = kLogHeaderBytes, end = size_of(log_); at + frame_bytes <= end; at += frame_bytes) {
      if (read(log_, at + kFrameSaltOffset, kSaltBytes) == salt)
        layout.logged[big_endian(read(log_, at, 4))] = at + kFrameHeaderBytes;
    }
    return layout;
  }

  void read_leaf(const Layout& layout, uint64_t number, std::vector<Record>& records, bool with_log) {
    const std::string leaf = page(layout, number, with_log);
    for (const std::string_view cell : cells_of(leaf)) {
      std::optional<Record> record = read_cell(layout, cell, with_log);
      // The leaf may be older than the log, and the rest of its row may not.
      if (!record && !layout.logged.empty()) record = read_cell(layout, cell, !with_log);
      if (record) records.push_back(std::move(*record));
    }
  }

  void read_notes(std::vector<std::string>& notes) {
    const Layout found = layout();
    const auto look_at = [&](uint64_t number) {
      for (const bool with_log : {false, true}) {
        const std::string leaf = page(found, number, with_log);
        for (const std::string_view cell : cells_of(leaf)) {
          if (std::optional<std::string> note = note_in(cell)) notes.push_back(std::move(*note));
        }
      }
    };
    for (uint64_t index = 0; index < kNotePages; ++index) {
      look_at(1 + index);
      if (found.pages > kNotePages + index) look_at(found.pages - index);
    }
  }

 private:
  std::optional<Record> read_cell(const Layout& layout, std::string_view cell, bool with_log) {
    try {
      ByteReader in(cell);
      const uint64_t row_bytes = sqlite_varint(in);
      if (row_bytes > kMaxRowBytes) return std::nullopt;
      sqlite_varint(in);
      std::string row(in.raw(bytes_in_leaf(row_bytes, layout.page_bytes)));
      for (uint64_t next = row.size() < row_bytes ? big_endian(in.raw(4)) : 0; row.size() < row_bytes;) {
        const std::string more = page(layout, next, with_log);
        ByteReader rest(more);
        next = big_endian(rest.raw(4));
        row += rest.raw(std::min<uint64_t>(row_bytes - row.size(), layout.page_bytes - 4));
      }
      Record record = record_of(row);
      if (is_key(record.key()) && is_intact(record)) return record;
      return std::nullopt;
    } catch (const Error&) {
      return std::nullopt;
    }
  }

  std::string page(const Layout& layout, uint64_t number, bool with_log) {
    if (with_log && layout.logged.contains(number))
      return read(log_, layout.logged.at(number), layout.page_bytes);
    return number == 0 ? std::string() : read(database_, (number - 1) * layout.page_bytes, layout.page_bytes);
  }

  Descriptor open_if_there(const std::filesystem::path& path) {
    Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file.valid() && errno != ENOENT) has_skipped_ = true;
    return file;
  }

  uint64_t size_of(const Descriptor& file) {
    struct stat status{};
    if (file.valid() && fstat(file.get(), &status) != 0) has_skipped_ = true;
    return status.st_size;
  }

  // Fewer bytes past the end, and none if it fails.
  std::string read(const Descriptor& file, uint64_t offset, size_t size) {
    bytes_read_ += size;
    if (!file.valid()) return {};
    std::string bytes(size, '\0');
    const ssize_t got = pread(file.get(), bytes.data(), size, static_cast<off_t>(offset));
    if (got < 0 || (static_cast<size_t>(got) < size && offset + got < size_of(file))) has_skipped_ = true;
    bytes.resize(std::max<ssize_t>(got, 0));
    return bytes;
  }

  bool& has_skipped_;
  const Descriptor database_;
  const Descriptor log_;
  uint64_t bytes_read_ = 0;
};

std::vector<std::string> SqliteSalvage::notes() {
  std::vector<std::string> notes;
  for (const std::filesystem::path& file : files_) Reader(file, has_skipped_).read_notes(notes);
  return notes;
}

std::optional<std::vector<Record>> SqliteSalvage::next() {
  if (files_.empty()) return std::nullopt;
  Reader reader(files_.back(), has_skipped_);
  Layout& layout = layout_ ? *layout_ : layout_.emplace(reader.layout());
  std::vector<Record> records;
  while (reader.bytes_read() < kSliceBytes) {
    if (layout.next_page <= layout.pages) {
      reader.read_leaf(layout, layout.next_page++, records, false);
    } else if (const auto logged = layout.logged.lower_bound(layout.next_logged);
               logged != layout.logged.end()) {
      reader.read_leaf(layout, logged->first, records, true);
      layout.next_logged = logged->first + 1;
    } else {
      files_.pop_back();
      layout_.reset();
      break;
    }
  }
  return records;
}

}  // namespace lazuli::store
