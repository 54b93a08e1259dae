// Memory that a process shares with the children that it forks afterwards. Thread-safe.
//
// A confined process may map none itself, since shared pages can be held without being resident. So a stock
// is set aside for it.
#pragma once

#include <cstddef>
#include <memory>
#include <new>

namespace lazuli {

class SharedPages {
 public:
  // Call it once, before the Sandbox. Throws Error.
  static void set_aside();

  struct Release {
    template <typename T>
    void operator()(T* object) const {
      release(object, sizeof(T));
    }
  };
  // It must outlive the children that use it, as its pages are given out again.
  template <typename T>
  using Pointer = std::unique_ptr<T, Release>;

  // Null if there is no room.
  template <typename T>
  static Pointer<T> make() {
    void* pages = take(sizeof(T));
    return Pointer<T>(pages == nullptr ? nullptr : new (pages) T);
  }

 private:
  static void* take(size_t bytes);
  static void release(void* pages, size_t bytes);
};

}  // namespace lazuli
