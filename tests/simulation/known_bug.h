// Marks the checks of bugs that are still open. The README lists them under its known issues.
#pragma once

#include <gtest/gtest-spi.h>

// The check runs, and must fail with `text` in its message. Once the bug is fixed, leave only the check.
#define KNOWN_BUG(check, text) EXPECT_NONFATAL_FAILURE(check, text)
