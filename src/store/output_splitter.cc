#include "store/output_splitter.h"

#include <absl/strings/str_replace.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <filesystem>

#include "base/error.h"
#include "store/limits.h"

namespace lazuli::store {
namespace {

namespace fs = std::filesystem;

constexpr char kMark = '\xff';
constexpr size_t kHandleBytes = 5;

struct PieceHeader {
  uint32_t number;
  uint32_t length;
};

PieceHeader header_at(std::string_view page, size_t offset) {
  PieceHeader header{};
  std::memcpy(&header, &page[offset], sizeof header);
  return header;
}

size_t further_spans_of(const Files::File& file) { return std::max(file.spans_size(), 1) - 1; }

bool leads_up(const fs::path& path) { return std::ranges::count(path, "..") > 0; }

[[noreturn]] void refuse_path(std::string_view path, std::string_view reason) {
  // A zero would end the message.
  throw Error("cannot write the file \"{}\": {}",
              absl::StrReplaceAll(std::string(path), {{{"\0", 1}, "\\0"}}), reason);
}

[[noreturn]] void refuse_long_path() {
  throw Error("cannot write a file whose path has over {} bytes", kMaxPathBytes);
}

std::string path_in(std::string_view escaped) {
  std::string path =
      absl::StrReplaceAll(std::string(escaped), {{{"\0\0", 2}, {"\0", 1}}, {{"\0\1", 2}, {&kMark, 1}}});
  if (path.size() > kMaxPathBytes) refuse_long_path();
  return path;
}

}  // namespace

void check_file_path(const std::string& path) {
  const fs::path parts(path);
  if (parts.is_absolute() || leads_up(parts)) refuse_path(path, "a path must be relative, and have no `..`");
  if (!parts.has_filename() || path == "." || parts.lexically_normal().native() != path ||
      path.find('\0') != std::string::npos)
    refuse_path(path, "that is not the name of a file");
  for (const fs::path& part : parts) {
    if (part.native().size() > NAME_MAX) refuse_path(path, "a part of its path is too long");
    if (part.native().starts_with(".lazuli-"))
      refuse_path(path, "names that begin with `.lazuli-` are reserved");
  }
}

void for_each_piece(std::string_view page, const std::function<void(uint32_t, std::string_view)>& sink) {
  while (page.size() > sizeof(PieceHeader)) {
    const PieceHeader header = header_at(page, 0);
    page.remove_prefix(sizeof header);
    if (header.length > page.size()) throw Error("a page of the job's files is malformed");
    sink(header.number, page.substr(0, header.length));
    page.remove_prefix(header.length);
  }
}

void OutputSplitter::resume(const Files& files, uint64_t full_pages, std::string last_page) {
  for (const Files::File& saved : files.list()) {
    Files::File& file = files_[saved.path()] = saved;
    last_number_ = std::max(last_number_, file.number());
    further_spans_ += further_spans_of(file);
    if (!file.handle().empty()) handles_[file.handle()] = &file;
  }
  if (!files.selected().empty()) selected_ = handles_.at(files.selected());
  if (files.has_command()) command_ = files.command();
  other_bytes_ = files.other_bytes();
  full_pages_ = full_pages;
  page_ = std::move(last_page);
  for_each_piece(page_, [&](uint32_t /*number*/, std::string_view data) {
    last_piece_ = data.data() - page_.data() - sizeof(PieceHeader);
  });
}

Files OutputSplitter::files() const {
  Files files;
  for (const auto& [path, file] : files_) *files.add_list() = file;
  if (selected_ != nullptr) files.set_selected(selected_->handle());
  if (command_) files.set_command(*command_);
  files.set_other_bytes(other_bytes_);
  return files;
}

void OutputSplitter::append(std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, bytes.find(kMark));
    const bool is_marked = part.size() < bytes.size();
    bytes.remove_prefix(part.size() + (is_marked ? 1 : 0));
    other_bytes_ += (is_marked ? 1 : 0) + (command_ || selected_ != nullptr ? part.size() : 0);
    if (!command_) {
      write(part);
      if (is_marked) command_.emplace();
      continue;
    }
    if (command_->append(part).size() > 1 + kHandleBytes + 2 * kMaxPathBytes) refuse_long_path();
    if (is_marked) obey(*std::exchange(command_, std::nullopt));
  }
}

void OutputSplitter::obey(std::string_view command) {
  if (command.empty()) {
    if (selected_ == nullptr) --other_bytes_;
    return write({&kMark, 1});
  }
  const std::string_view handle = command.substr(1, kHandleBytes);
  if (command[0] == 'w' || command[0] == 'a')
    return open(std::string(handle), path_in(command.substr(1 + handle.size())), command[0] == 'a');
  const auto found = handles_.find(handle);
  selected_ = nullptr;
  if (command[0] == 'c') {
    if (found == handles_.end()) return;
    found->second->clear_handle();
    handles_.erase(found);
  } else if (!handle.empty()) {
    if (found == handles_.end()) throw Error("cannot write to a handle that is closed");
    selected_ = found->second;
  }
}

void OutputSplitter::open(const std::string& handle, std::string_view given_path, bool appends) {
  const fs::path given(given_path);
  const std::string path = leads_up(given) ? given : given.lexically_normal();
  if (!files_.contains(path)) {
    check_file_path(path);
    check_is_no_folder(path);
    if (files_.size() == kMaxFiles) refuse_path(path, fmt::format("a job may write {} files", kMaxFiles));
  }
  Files::File& file = files_[path];
  if (!file.handle().empty() || handles_.contains(handle)) refuse_path(path, "it is already open");
  if (!appends || file.number() == 0) {
    if (last_number_ == UINT32_MAX) refuse_path(path, "the job has replaced files too often");
    further_spans_ -= further_spans_of(file);
    file = {};  // Clear() would keep the spans' memory.
    file.set_path(path);
    file.set_number(++last_number_);
  }
  file.set_handle(handle);
  handles_[handle] = &file;
}

void OutputSplitter::check_is_no_folder(const std::string& path) const {
  if (const auto below = files_.lower_bound(path + '/');
      below != files_.end() && below->first.starts_with(path + '/'))
    refuse_path(path, fmt::format("it is the folder of \"{}\"", below->first));
  for (fs::path above = fs::path(path).parent_path(); !above.empty(); above = above.parent_path()) {
    if (files_.contains(above)) refuse_path(path, fmt::format("\"{}\" is a file", above.native()));
  }
}

void OutputSplitter::cover_page(Files::File& file) {
  auto& spans = *file.mutable_spans();
  if (spans.empty()) {
    spans.Add()->set_first(full_pages_);
  } else if (spans.rbegin()->end() < full_pages_ && further_spans_ < kMostFurtherSpans) {
    spans.Add()->set_first(full_pages_);
    ++further_spans_;
  }
  spans.rbegin()->set_end(full_pages_ + 1);
}

// A page's bytes do not depend on how the stream was cut, so two roots store the same pages.
void OutputSplitter::write(std::string_view data) {
  if (selected_ == nullptr) return data.empty() ? void() : on_output_(data);
  selected_->set_size_bytes(selected_->size_bytes() + data.size());
  while (!data.empty()) {
    const bool goes_on = !page_.empty() && header_at(page_, last_piece_).number == selected_->number();
    if (page_.size() + (goes_on ? 0 : sizeof(PieceHeader)) >= kChunkBytes) {
      page_.resize(kChunkBytes);
      on_page_(page_);
      page_.clear();
      ++full_pages_;
      continue;
    }
    if (!goes_on) {
      last_piece_ = page_.size();
      page_.resize(last_piece_ + sizeof(PieceHeader));
      cover_page(*selected_);
    }
    const size_t taken = std::min(data.size(), kChunkBytes - page_.size());
    page_.append(data.substr(0, taken));
    data.remove_prefix(taken);
    const PieceHeader header{selected_->number(),
                             static_cast<uint32_t>(page_.size() - last_piece_ - sizeof header)};
    std::memcpy(&page_[last_piece_], &header, sizeof header);
  }
}

}  // namespace lazuli::store
