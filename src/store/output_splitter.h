// Divides what `main` writes into its standard output and its files. `eval` and roots both use it, so a
// program that misuses a file fails alike everywhere.
//
// Note [Files in the output]
// A program has one stream of output, which depends only on the program. Snapshots, the race and restarts
// count its bytes, and so neither lose nor repeat a part of a file. The byte 0xff, which UTF-8 never has,
// begins and ends a command. HANDLE is five characters. In PATH, the bytes 0 0 stand for 0, and 0 1 for 0xff.
//
//     (empty)        a byte 0xff of data
//     w HANDLE PATH  opens the file, and empties it
//     a HANDLE PATH  opens it, to append
//     s HANDLE       the data that follows is that file's; without a handle, it is standard output
//     c HANDLE       closes it
//
// All files share one list of *pages*, each of kChunkBytes but the last. A page holds whole pieces, and then
// zeros. A piece is a file's number and a length, each in 32 little-endian bits, and then that many bytes.
// A file's *spans* cover every page that has a piece of it, and may cover others, which cost only a fetch.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "store/job.pb.h"

namespace lazuli::store {

// Throws Error unless the path is normal, and stays inside the folder that it is written to.
void check_file_path(const std::string& path);

// Throws Error if the page is malformed.
void for_each_piece(std::string_view page, const std::function<void(uint32_t, std::string_view)>& sink);

class OutputSplitter {
 public:
  using Sink = std::function<void(std::string_view)>;

  // All files together have at most so many spans beyond each one's first, however they are written.
  static constexpr size_t kMostFurtherSpans = size_t{1} << 16;

  // `on_page` gets each page that is full.
  OutputSplitter(Sink on_output, Sink on_page)
      : on_output_(std::move(on_output)), on_page_(std::move(on_page)) {}

  // Before any append: goes on from another splitter's files() and last_page().
  void resume(const Files& files, uint64_t full_pages, std::string last_page);
  // Throws Error, with the program's message. All before the fault has then been passed on.
  void append(std::string_view bytes);

  [[nodiscard]] bool has_files() const { return !files_.empty(); }
  // The bytes so far that were not standard output.
  [[nodiscard]] uint64_t other_bytes() const { return other_bytes_; }
  // Without their pages.
  [[nodiscard]] Files files() const;
  [[nodiscard]] const std::string& last_page() const { return page_; }

 private:
  void write(std::string_view data);
  void cover_page(Files::File& file);
  void obey(std::string_view command);
  void open(const std::string& handle, std::string_view given_path, bool appends);
  void check_is_no_folder(const std::string& path) const;

  Sink on_output_;
  Sink on_page_;
  std::map<std::string, Files::File> files_;  // By path.
  std::map<std::string, Files::File*, std::less<>> handles_;
  Files::File* selected_ = nullptr;
  std::optional<std::string> command_;  // While one is being read.
  uint32_t last_number_ = 0;
  size_t further_spans_ = 0;
  uint64_t other_bytes_ = 0;
  uint64_t full_pages_ = 0;
  std::string page_;
  size_t last_piece_ = 0;  // Where it begins in the page.
};

}  // namespace lazuli::store
