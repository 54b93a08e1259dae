// Cuts one link's bulk messages into pieces, and joins the pieces that it brings. An array may be larger than
// any message, and than all that a link may queue, so only a few pieces are under way at once. Later bulk
// messages wait their turn. Not thread-safe.
//
// The messages of regions are small, but may be as much together. So after every kMostWholeBytes of small
// messages, one goes as a piece. Its answer shows that all before it have arrived.
#pragma once

#include <algorithm>
#include <cstddef>
#include <list>
#include <optional>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "base/error.h"

namespace lazuli::graph {

class Pieces {
 public:
  static constexpr size_t kBytes = size_t{8} << 20;
  static constexpr size_t kMostWholeBytes = size_t{64} << 20;

  // Whether a bulk message must go through add().
  [[nodiscard]] bool takes(size_t bytes) const { return needs_answer(bytes) || !waiting_.empty(); }
  // For one that need not.
  void on_sent_whole(size_t bytes) { whole_bytes_ += bytes; }
  void add(std::string message) { waiting_.push_back(std::move(message)); }
  // The next message that may leave: a small one as it is, or else `head` and a piece.
  std::optional<std::string> next(std::string_view head) {
    if (waiting_.empty() || unanswered_ == kWindow) return std::nullopt;
    std::string& message = waiting_.front();
    const size_t size = message.size();
    ByteWriter out;
    const bool is_piece = needs_answer(size);
    whole_bytes_ = is_piece ? 0 : whole_bytes_ + size;
    if (is_piece) {
      out.raw(head);
      out.varint(size);
      out.varint(sent_bytes_);
      out.raw(std::string_view(message).substr(sent_bytes_, kBytes));
      ++unanswered_;
    }
    std::string bytes = is_piece ? out.take() : std::move(message);
    if ((sent_bytes_ += kBytes) >= size) {
      waiting_.pop_front();
      sent_bytes_ = 0;
    }
    return bytes;
  }
  void on_answer() { unanswered_ -= std::min<size_t>(unanswered_, 1); }

  // Reads what follows a `head`, which the caller must answer. Gives the message that it completes. Throws
  // Error.
  std::optional<std::string> join(ByteReader& in) {
    const uint64_t size = in.varint();
    const uint64_t offset = in.varint();
    if (size > kMostBytes || offset >= size) throw Error("malformed graph message: a bad piece");
    const std::string_view piece = in.raw(std::min<uint64_t>(size - offset, kBytes));
    if (offset == 0) {
      joined_.clear();
      joined_.reserve(size);
    }
    // Otherwise its beginning was dropped when the sender was taken for lost.
    if (offset == joined_.size()) joined_.append(piece);
    return joined_.size() == size ? std::optional(std::exchange(joined_, {})) : std::nullopt;
  }

  // While it is, the loss of the peer must be noticed.
  [[nodiscard]] bool is_busy() const { return !waiting_.empty() || unanswered_ > 0 || !joined_.empty(); }

 private:
  static constexpr size_t kWindow = 4;
  static constexpr uint64_t kMostBytes = uint64_t{1} << 40;

  [[nodiscard]] bool needs_answer(size_t bytes) const {
    return bytes > kBytes || whole_bytes_ >= kMostWholeBytes;
  }

  std::list<std::string> waiting_;
  size_t whole_bytes_ = 0;  // Since the last piece.
  size_t sent_bytes_ = 0;   // Of the first.
  size_t unanswered_ = 0;
  std::string joined_;
};

}  // namespace lazuli::graph
