// Turns one mechanism on or off, so that it can be measured by itself. No switch may change a job's result.
//
//     inline Switch kHints{"hints", true};      LAZULI_SWITCHES=-hints,+twins lazuli run ...
//     if (kRests) ...
//
// Switches are made before main() and set before any job starts, so any thread may read them.
#pragma once

#include <span>
#include <string_view>

namespace lazuli {

class Switch {
 public:
  // It starts as LAZULI_SWITCHES says, if that names it.
  Switch(std::string_view name, bool is_on_by_default) noexcept;
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;
  ~Switch();

  // Those of this program, in the order of their names.
  static std::span<Switch* const> all();
  // Throws Error if a word of LAZULI_SWITCHES is not + or - and one of their names.
  static void check_environment();

  explicit operator bool() const { return is_on_; }
  [[nodiscard]] std::string_view name() const { return name_; }
  // For tests.
  void set(bool is_on) { is_on_ = is_on; }

 private:
  std::string_view name_;
  bool is_on_;
};

// For tests: sets a switch for as long as it lives.
class ScopedSwitch {
 public:
  ScopedSwitch(Switch& which, bool is_on) : which_(which), was_on_(which) { which.set(is_on); }
  ScopedSwitch(const ScopedSwitch&) = delete;
  ScopedSwitch& operator=(const ScopedSwitch&) = delete;
  ~ScopedSwitch() { which_.set(was_on_); }

 private:
  Switch& which_;
  bool was_on_;
};

}  // namespace lazuli
