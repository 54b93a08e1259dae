// Marks the checks of bugs that are still open. docs/known-issues.md lists them.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest-spi.h>

#include <functional>
#include <string_view>

namespace lazuli::simulation {

// The check must fail, with `text` in its message.
inline void known_bug(std::string_view text, const std::function<void()>& check) {
  testing::TestPartResultArray failures;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&failures);
    check();
  }
  EXPECT_GT(failures.size(), 0) << "a known bug did not show: " << text;
  for (int index = 0; index < failures.size(); ++index) {
    const std::string_view message = failures.GetTestPartResult(index).message();
    EXPECT_NE(message.find(text), std::string_view::npos) << message;
    fmt::print("a known bug: {}\n", message);
  }
}

}  // namespace lazuli::simulation

// Once the bug is fixed, leave only the check.
#define KNOWN_BUG(check, text) ::lazuli::simulation::known_bug(text, [&] { check; })
