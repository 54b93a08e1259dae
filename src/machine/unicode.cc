#include "machine/unicode.h"

#include <algorithm>
#include <array>
#include <span>

namespace lazuli::machine::unicode {
namespace {

// It lasts until the next one's first code point.
struct Run {
  int32_t first;
  int32_t value;
};

#include "machine/unicode_tables.inc"

int32_t look_up(std::span<const Run> runs, int32_t code_point) {
  return std::prev(std::ranges::upper_bound(runs.subspan(1), code_point, {}, &Run::first))->value;
}

}  // namespace

int32_t category(int32_t code_point) { return look_up(kCategories, code_point); }
int32_t to_upper(int32_t code_point) { return code_point + look_up(kToUpper, code_point); }
int32_t to_lower(int32_t code_point) { return code_point + look_up(kToLower, code_point); }
int32_t to_title(int32_t code_point) { return code_point + look_up(kToTitle, code_point); }

}  // namespace lazuli::machine::unicode
