#include "blob/stock.h"

#include <cstring>
#include <utility>

#include "base/error.h"

namespace lazuli::blob {

Words Stock::Frame::use(Expander& expander) {
  std::string read(extent ? extent->bytes() : 0, 0);
  if (extent && !extent->read(read.data()))
    throw DiskFailure("the node's disk has damaged a part of a snapshot");
  const Words words = expander.words_of(extent ? read : bytes);
  if (--uses == 0) drop();
  return words;
}

void Stock::Frame::drop() {
  advise(std::exchange(bytes, {}), MADV_DONTNEED);
  extent.reset();
}

void Stock::begin_file() {
  ++files_;
  partial_.clear();
  last_ = nullptr;
}

void Stock::add(std::string_view bytes, Disk* disk) {
  constexpr size_t kMostReservedBytes = size_t{1} << 20;
  const auto fill_to = [&](size_t size) {
    const std::string_view more = bytes.substr(0, size - std::min(size, partial_.size()));
    partial_ += more;
    bytes.remove_prefix(more.size());
    return partial_.size() >= size;
  };
  for (FrameHead head; fill_to(sizeof head);) {
    std::memcpy(&head, partial_.data(), sizeof head);
    if (head.frame_bytes < sizeof head) return;
    partial_.reserve(std::min<size_t>(head.frame_bytes, kMostReservedBytes));
    if (!fill_to(head.frame_bytes)) return;
    Frame& frame = frames_.emplace_back(std::exchange(partial_, {}));
    frame.id = head.id;
    frame.place = {kFirstRestoredFile + files_ - 1, static_cast<uint32_t>(head.frame_bytes)};
    last_ = by_id_[head.id] = &frame;
    if (disk != nullptr) frame.extent = disk->write(frame.bytes);
    if (frame.extent) std::string().swap(frame.bytes);
  }
}

Stock::Frame& Stock::last() {
  if (last_ == nullptr || partial_.find_first_not_of('\0') != std::string::npos)
    throw Error("a part of a snapshot ends early");
  return *last_;
}

Stock::Frame& Stock::find(const Id& id) {
  const auto found = by_id_.find(id);
  if (found == by_id_.end()) throw Error("a part of a snapshot lacks some of its data");
  return *found->second;
}

void Stock::drop_unused() {
  for (Frame& frame : frames_) {
    if (frame.uses == 0) frame.drop();
  }
}

Catalogue Stock::catalogue(const Key& key) const {
  Catalogue made{.key = key};
  for (const Frame& frame : frames_) {
    made.blobs[frame.id] = frame.place;
    made.file_bytes[frame.place.file] += frame.place.bytes;
  }
  return made;
}

}  // namespace lazuli::blob
