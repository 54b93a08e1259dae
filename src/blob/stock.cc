#include "blob/stock.h"

#include <cstring>
#include <utility>

#include "base/error.h"

namespace lazuli::blob {

Words Stock::Frame::use(Expander& expander) {
  std::string read(extent ? size : 0, 0);
  if (extent && !extent->read(read.data()))
    throw DiskFailure("the node's disk has damaged a part of a snapshot");
  const Words words = expander.words_of({extent ? read.data() : bytes.get(), size});
  if (--uses == 0) drop();
  return words;
}

void Stock::Frame::drop() {
  bytes.reset();
  extent.reset();
}

void Stock::begin_file() {
  ++files_;
  head_.clear();
  partial_.reset();
  last_ = nullptr;
}

void Stock::add(std::string_view bytes, Disk* disk) {
  const auto take = [&](size_t most) {
    const std::string_view taken = bytes.substr(0, most);
    bytes.remove_prefix(taken.size());
    return taken;
  };
  for (FrameHead head; (head_ += take(sizeof head - head_.size())).size() == sizeof head; head_.clear()) {
    std::memcpy(&head, head_.data(), sizeof head);
    if (head.frame_bytes < sizeof head) return;
    if (!partial_) {
      // A frame that goes to the disk must not keep a block.
      partial_ = disk == nullptr
                     ? pile_.take(head.frame_bytes)
                     : std::shared_ptr<char>(new char[head.frame_bytes], std::default_delete<char[]>());
      partial_bytes_ = head_.copy(partial_.get(), sizeof head);
    }
    const std::string_view more = take(head.frame_bytes - partial_bytes_);
    copy_to_pile(more, partial_.get() + std::exchange(partial_bytes_, partial_bytes_ + more.size()));
    if (partial_bytes_ < head.frame_bytes) return;
    Frame& frame = frames_.emplace_back(std::move(partial_), head.frame_bytes);
    frame.id = head.id;
    frame.file = kFirstRestoredFile + files_ - 1;
    last_ = by_id_[head.id] = &frame;
    if (disk != nullptr) frame.extent = disk->write({frame.bytes.get(), frame.size});
    if (frame.extent) frame.bytes.reset();
  }
}

Stock::Frame& Stock::last() {
  if (last_ == nullptr || head_.find_first_not_of('\0') != std::string::npos)
    throw Error("a part of a snapshot ends early");
  return *last_;
}

Stock::Frame& Stock::find(const Id& id) {
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) throw Error("a part of a snapshot lacks some of its data");
  return *found->second;
}

void Stock::drop_unused() {
  pile_ = {};
  for (Frame& frame : frames_) {
    if (frame.uses == 0) frame.drop();
  }
}

Catalogue Stock::catalogue(const Key& key) const {
  Catalogue made{.key = key};
  for (const Frame& frame : frames_) {
    made.blobs[frame.id] = {frame.file, static_cast<uint32_t>(frame.size)};
    made.file_bytes[frame.file] += frame.size;
  }
  return made;
}

}  // namespace lazuli::blob
