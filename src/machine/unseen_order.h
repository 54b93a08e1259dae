// ThreadSanitizer does not see generated code, so it misses the loads by which one thread reaches what
// another has evacuated from its eden. These two tell it of that order, and do nothing in other builds.
#pragma once

#if __has_feature(thread_sanitizer)
#include <sanitizer/tsan_interface.h>
#endif

namespace lazuli::machine {

#if __has_feature(thread_sanitizer)
inline char evacuations;
inline void note_evacuation() { __tsan_release(&evacuations); }
inline void follow_evacuations() { __tsan_acquire(&evacuations); }
#else
inline void note_evacuation() {}
inline void follow_evacuations() {}
#endif

}  // namespace lazuli::machine
