// Turns one mechanism on or off, so that it can be measured and tested by itself. No switch may change a
// job's result.
//
//     inline Switch kAudit{"audit", false};       LAZULI_SWITCHES=+audit,-shares lazuli run ...
//     if (kAudit) ...
//
// Note [Hints]
// A hint is a mechanism that only saves time, and that decides for itself when it is worth using. Its switch
// has three settings. `-name` turns it off. `+name` forces it on: it is used wherever that is safe, whatever
// it costs, so that small programs reach it. Left alone, it follows its reasons.
//
//     inline Hint kShares{"shares"};
//     if (kShares.applies(list.work > kLeastWork)) share_out(list);
//     if (kShares) ...                                                   if it has no threshold
//
// The nodes of a run need not agree. The simulator tries every hint of Hint::all() both ways.
//
// Switches are made before main() and set before any job starts, so any thread may read them.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace lazuli {

class Switch {
 public:
  enum class Setting : uint8_t { kOff, kDefault, kOn };

  // It starts as LAZULI_SWITCHES says, if that names it.
  Switch(std::string_view name, bool is_on_by_default) noexcept : Switch(name, is_on_by_default, false) {}
  Switch(const Switch&) = delete;
  Switch& operator=(const Switch&) = delete;
  ~Switch();

  // Those of this program, in the order of their names.
  static std::span<Switch* const> all();
  // Throws Error if a word of LAZULI_SWITCHES is not + or - and one of their names.
  static void check_environment();

  explicit operator bool() const {
    return setting_ == Setting::kDefault ? is_on_by_default_ : setting_ == Setting::kOn;
  }
  [[nodiscard]] std::string_view name() const { return name_; }
  [[nodiscard]] Setting setting() const { return setting_; }
  // For tests.
  void set(Setting setting) { setting_ = setting; }

 protected:
  Switch(std::string_view name, bool is_on_by_default, bool is_hint) noexcept;

 private:
  friend class Hint;

  std::string_view name_;
  bool is_on_by_default_;
  bool is_hint_;
  Setting setting_ = Setting::kDefault;
};

// See Note [Hints].
class Hint : public Switch {
 public:
  explicit Hint(std::string_view name) noexcept : Switch(name, true, true) {}

  // The switches that are hints, in the order of their names.
  static std::vector<Switch*> all();

  [[nodiscard]] bool is_forced() const { return setting() == Setting::kOn; }
  // Whether to use it, where its reasons say `is_worth_it`.
  [[nodiscard]] bool applies(bool is_worth_it) const {
    return setting() == Setting::kDefault ? is_worth_it : is_forced();
  }
};

// For tests: turns a switch off or on, which forces a hint, for as long as it lives.
class ScopedSwitch {
 public:
  ScopedSwitch(Switch& which, bool is_on) : which_(which), was_(which.setting()) {
    which.set(is_on ? Switch::Setting::kOn : Switch::Setting::kOff);
  }
  ScopedSwitch(const ScopedSwitch&) = delete;
  ScopedSwitch& operator=(const ScopedSwitch&) = delete;
  ~ScopedSwitch() { which_.set(was_); }

 private:
  Switch& which_;
  Switch::Setting was_;
};

}  // namespace lazuli
