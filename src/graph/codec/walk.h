// The pointers that a walk over objects has yet to come to. The packer, the unpacker and whatever prepares
// for them all use it, so they agree on the order.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "code/object.h"
#include "graph/codec/packet.h"
#include "graph/names/scratch.h"

namespace lazuli::graph {

class Walk {
 public:
  // The rest of one object's pointers.
  struct Frame {
    Value object;
    uint32_t next = 0;
    uint32_t end = 0;
    uint64_t note = 0;  // For the walker's own use.

    [[nodiscard]] Value& slot() const { return object.pointer(next); }
    [[nodiscard]] bool is_last() const { return next + 1 == end; }
  };

  // Takes over a walk that is not empty, for a loop that keeps it in registers, and gives it back at the end.
  class Stretch {
   public:
    // It may descend so many times.
    Stretch(Walk& walk, size_t descents)
        : walk_(walk),
          is_depth_first_(walk.is_depth_first_),
          end_(walk.frames_.reserve(descents)),
          head_(walk.frames_.begin() + walk.head_),
          frame_(is_depth_first_ ? *--end_ : *head_++) {}
    Stretch(const Stretch&) = delete;
    Stretch& operator=(const Stretch&) = delete;
    [[gnu::always_inline]] ~Stretch() {
      if (!is_over()) *(is_depth_first_ ? end_++ : --head_) = frame_;
      walk_.frames_.set_end(end_);
      walk_.head_ = head_ - walk_.frames_.begin();
    }

    [[nodiscard]] bool is_over() const { return frame_.next == frame_.end; }
    [[nodiscard]] const Frame& top() const { return frame_; }
    void advance() {
      if (++frame_.next == frame_.end && head_ != end_) frame_ = is_depth_first_ ? *--end_ : *head_++;
    }
    // For a walk that unwinds through a graph, where each pointer leads far away.
    void prefetch() const {
      constexpr ptrdiff_t kFrames = 16;
      if (end_ - head_ > kFrames) __builtin_prefetch(end_[-kFrames].slot().object());
    }
    // Advances, and pushes an object.
    [[gnu::always_inline]] void descend(const Frame& child) {
      if (child.next == child.end) return advance();
      if (!is_depth_first_) {
        *end_++ = child;
        return advance();
      }
      ++frame_.next;
      *end_ = frame_;
      end_ += is_over() ? 0 : 1;
      frame_ = child;
    }

   private:
    Walk& walk_;
    bool is_depth_first_;
    Frame* end_;
    Frame* head_;
    Frame frame_;
  };

  void start(Order order) {
    is_depth_first_ = order == Order::DepthFirst;
    frames_.clear();
    head_ = 0;
  }

  void push(Value object, size_t first, size_t end, uint64_t note = 0) {
    if (first != end)
      frames_.push() = {object, static_cast<uint32_t>(first), static_cast<uint32_t>(end), note};
  }

  // The frame whose pointer is next. The walker may move it on, up to its last pointer.
  Frame& top() { return is_depth_first_ ? frames_.end()[-1] : frames_[head_]; }
  // Passes that pointer.
  void advance() {
    if (!top().is_last()) {
      ++top().next;
    } else if (is_depth_first_) {
      frames_.set_end(frames_.end() - 1);
    } else {
      ++head_;
    }
  }

  [[nodiscard]] bool empty() const { return head_ == frames_.size(); }
  [[nodiscard]] std::span<Frame> frames() { return {frames_.begin() + head_, frames_.end()}; }

 private:
  bool is_depth_first_ = false;
  Scratch<Frame> frames_;
  size_t head_ = 0;
};

}  // namespace lazuli::graph
