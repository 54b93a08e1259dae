// What the store needs of a compiler. Called on the process's thread, and never blocks it.
#pragma once

#include <functional>
#include <string_view>

#include "base/hash.h"
#include "base/time.h"
#include "store/protocol.pb.h"

namespace lazuli::store {

class Compiler {
 public:
  enum class Goal : uint8_t { kExecutable, kCheckModule };

  struct Result {
    Bundle bundle;
    double seconds = 0;  // 0 if it had been kept.
  };

  virtual ~Compiler() = default;

  // Changes whenever the output may.
  [[nodiscard]] virtual Hash version() const = 0;
  [[nodiscard]] virtual bool in_library(std::string_view module) const = 0;

  // `key` names the version, the goal and the program. poll() calls `done`.
  virtual void compile(const Hash& key, Program program, Goal goal, std::function<void(Result)> done) = 0;
  // For a compilation in hand, which then ends soon, perhaps with a transient error.
  virtual void cancel(const Hash& key) = 0;
  // Offers what a peer compiled, to be given back by a later compile, even after a restart.
  virtual void keep(const Hash& key, const Bundle& bundle) = 0;
  virtual void poll(Time now) = 0;
  // When to poll next. A real compiler wakes the transport instead.
  [[nodiscard]] virtual Time next_poll() const { return kNever; }
};

}  // namespace lazuli::store
