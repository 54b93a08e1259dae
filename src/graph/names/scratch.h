// A stack of plain values for the loops that pack and unpack, which fill it through a pointer of their own. A
// large one grows without being copied. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdlib>
#include <memory>
#include <new>
#include <type_traits>
#include <utility>

namespace lazuli::graph {

template <typename T>
class Scratch {
  static_assert(std::is_trivially_copyable_v<T>);

 public:
  Scratch() = default;
  Scratch(Scratch&& other) noexcept { *this = std::move(other); }
  Scratch& operator=(Scratch&& other) noexcept {
    std::swap(begin_, other.begin_);
    std::swap(end_, other.end_);
    std::swap(limit_, other.limit_);
    return *this;
  }
  ~Scratch() = default;

  [[nodiscard]] T* begin() const { return begin_.get(); }
  [[nodiscard]] T* end() const { return end_; }
  [[nodiscard]] size_t size() const { return end_ - begin(); }
  T& operator[](size_t index) const { return begin()[index]; }

  // Returns end(), after which so many values may be written.
  T* reserve(size_t more) {
    if (static_cast<size_t>(limit_ - end_) < more) [[unlikely]]
      grow(more);
    return end_;
  }
  void set_end(T* end) { end_ = end; }
  T& push() {
    reserve(1);
    return *end_++;
  }

  // Gives back the memory if it is much.
  void clear() {
    if ((limit_ - begin()) * sizeof(T) > kKeptBytes) {
      begin_.reset();
      limit_ = nullptr;
    }
    end_ = begin();
  }

 private:
  static constexpr size_t kKeptBytes = size_t{8} << 20;

  struct Free {
    void operator()(T* values) const { std::free(values); }
  };

  [[gnu::noinline]] void grow(size_t more) {
    const size_t used = size();
    const size_t capacity = 2 * used + more;
    void* larger = std::realloc(begin(), capacity * sizeof(T));
    if (larger == nullptr) throw std::bad_alloc();
    static_cast<void>(begin_.release());
    begin_.reset(static_cast<T*>(larger));
    end_ = begin() + used;
    limit_ = begin() + capacity;
  }

  std::unique_ptr<T, Free> begin_;
  T* end_ = nullptr;
  T* limit_ = nullptr;
};

}  // namespace lazuli::graph
