// Arithmetic on Integers of a few limbs: the products in modular arithmetic, sums, and sets of bits. The way
// through handle_call and GMP would take several times as long as the work. Up to two limbs stay in
// registers, and a result is made in place at hp.
#include <gmp.h>

#include <algorithm>
#include <array>
#include <bit>
#include <functional>

#include "base/primitive.h"
#include "code/abi.h"
#include "machine/big.h"
#include "machine/handlers.h"

namespace lazuli::machine {
namespace {

using Wide = unsigned __int128;
using enum Primitive;

constexpr size_t kFewLimbs = 16;
constexpr int kLimbBits = 64;
constexpr Reply kDeclined{};
static_assert((2 * kFewLimbs + 8) * sizeof(uint64_t) <= abi::kAllocationSlackBytes);

struct Number {
  [[gnu::always_inline]] explicit Number(uint64_t bits) {
    const Value value{bits};
    if (value.tag() == kBig.tag()) {
      const uint64_t* words = words_of(value);
      is_negative = static_cast<int64_t>(words[0]) < 0;
      count = is_negative ? 0 - words[0] : words[0];
      limbs = words + 1;
      low = words[1];
    } else {
      low = value.is_immediate() ? value.payload() : value.object()[1];
      is_negative = static_cast<int64_t>(low) < 0;
      if (is_negative) low = 0 - low;
    }
  }

  // All are of the magnitude.
  [[nodiscard]] uint64_t limb(size_t index) const {
    return index == 0 ? low : index < count ? limbs[index] : 0;
  }
  [[nodiscard]] Wide wide() const { return Wide{limb(1)} << kLimbBits | low; }

  const uint64_t* limbs = nullptr;  // Null if it fits a word.
  size_t count = 1;
  uint64_t low;
  bool is_negative;
};

// Where a result's limbs go.
uint64_t* draft(uint64_t* hp) { return hp + 2; }

[[gnu::always_inline]] inline Reply finish_big(uint64_t* hp, size_t count, bool is_negative) {
  hp[0] = limbs_header(count).bits;
  hp[1] = is_negative ? 0 - count : count;
  uint64_t* big = draft(hp) + count;
  big[0] = kBig.bits;
  big[1] = reinterpret_cast<uint64_t>(hp) | limbs_header(0).tag();
  return {big + 2, reinterpret_cast<uint64_t>(big) | kBig.tag()};
}

[[gnu::always_inline]] inline Reply finish_wide(uint64_t* hp, Wide magnitude, bool is_negative) {
  const auto low = static_cast<uint64_t>(magnitude);
  const auto high = static_cast<uint64_t>(magnitude >> kLimbBits);
  if (high != 0 || low > uint64_t{INT64_MAX} + is_negative) {
    draft(hp)[0] = low;
    draft(hp)[1] = high;
    return finish_big(hp, high != 0 ? 2 : 1, is_negative);
  }
  const auto word = static_cast<int64_t>(is_negative ? 0 - low : low);
  if (Value::fits(word)) return {hp, Value::small_word(word).bits};
  constexpr Header kBox = Header::make(Kind::Constructor, 0, 0, 1);
  hp[0] = kBox.bits;
  hp[1] = word;
  return {hp + 2, reinterpret_cast<uint64_t>(hp) | kBox.tag()};
}

// Of so many limbs in the draft, at least one.
[[gnu::always_inline]] inline Reply finish(uint64_t* hp, size_t count, bool is_negative) {
  while (count > 1 && draft(hp)[count - 1] == 0) --count;
  return count > 1 ? finish_big(hp, count, is_negative) : finish_wide(hp, draft(hp)[0], is_negative);
}

// Of the magnitudes.
[[gnu::always_inline]] inline int64_t compare(const Number& a, const Number& b) {
  if (a.count != b.count) return a.count < b.count ? -1 : 1;
  for (size_t i = a.count - 1; i > 0; --i) {
    if (a.limbs[i] != b.limbs[i]) return a.limbs[i] < b.limbs[i] ? -1 : 1;
  }
  return int64_t{a.low > b.low} - int64_t{a.low < b.low};
}

[[gnu::always_inline]] inline void combine(uint64_t* hp, const Number& a, const Number& b, auto step) {
  draft(hp)[0] = step(a.low, b.low);
#pragma clang loop unroll(disable) vectorize(disable)
  for (size_t i = 1; i < std::max(a.count, b.count); ++i) draft(hp)[i] = step(a.limb(i), b.limb(i));
}

[[gnu::always_inline]] inline Reply add(uint64_t* hp, Number a, Number b) {
  const size_t count = std::max(a.count, b.count);
  unsigned long long carry = 0;
  if (a.is_negative == b.is_negative) {
    if (const Wide sum = a.wide() + b.wide(); count <= 2 && sum >= a.wide())
      return finish_wide(hp, sum, a.is_negative);
    combine(hp, a, b, [&](uint64_t x, uint64_t y) { return __builtin_addcll(x, y, carry, &carry); });
    draft(hp)[count] = carry;
    return finish_big(hp, count + carry, a.is_negative);
  }
  if (compare(a, b) < 0) std::swap(a, b);
  if (count <= 2) return finish_wide(hp, a.wide() - b.wide(), a.is_negative);
  combine(hp, a, b, [&](uint64_t x, uint64_t y) { return __builtin_subcll(x, y, carry, &carry); });
  return finish(hp, count, a.is_negative);
}

[[gnu::always_inline]] inline Reply multiply(uint64_t* hp, Number a, Number b) {
  const bool is_negative = a.is_negative != b.is_negative;
  if (a.count < b.count) std::swap(a, b);
  if (a.count == 1) return finish_wide(hp, Wide{a.low} * b.low, is_negative);
  if (b.count > 1) {
    mpn_mul(draft(hp), a.limbs, static_cast<mp_size_t>(a.count), b.limbs, static_cast<mp_size_t>(b.count));
    return finish(hp, a.count + b.count, is_negative);
  }
  Wide carry = 0;
#pragma clang loop unroll(disable)
  for (size_t i = 0; i < a.count; ++i) {
    carry += Wide{a.limbs[i]} * b.low;
    draft(hp)[i] = static_cast<uint64_t>(carry);
    carry >>= kLimbBits;
  }
  draft(hp)[a.count] = static_cast<uint64_t>(carry);
  return finish(hp, a.count + 1, is_negative);
}

// Returns the remainder. GMP first inverts a divisor, which for a short dividend takes longer than dividing.
[[gnu::always_inline]] inline uint64_t divide_by_limb(uint64_t* quotient, const Number& dividend,
                                                      uint64_t divisor) {
  if (const int zeros = std::countr_zero(divisor); zeros > 0 && divisor >> zeros == 1) {
    for (size_t i = 0; i < dividend.count; ++i)
      quotient[i] = dividend.limb(i) >> zeros | dividend.limb(i + 1) << (kLimbBits - zeros);
    return dividend.low & (divisor - 1);
  }
  size_t rest = dividend.count;
  uint64_t remainder = 0;
  if (dividend.limb(rest - 1) < divisor) {
    remainder = dividend.limb(--rest);
    quotient[rest] = 0;
  }
  while (rest-- > 0) {
    asm("div %[divisor]"
        : "=a"(quotient[rest]), "+d"(remainder)
        : "0"(dividend.limb(rest)), [divisor] "r"(divisor)
        : "cc");
  }
  return remainder;
}

template <Primitive kWhich>
[[gnu::always_inline]] inline Reply divide(uint64_t* hp, const Number& a, const Number& b) {
  constexpr bool kWantsQuotient = kWhich == IntegerQuot || kWhich == IntegerDiv;
  const bool signs_differ = a.is_negative != b.is_negative;
  const bool is_negative = kWantsQuotient         ? signs_differ
                           : kWhich == IntegerRem ? a.is_negative
                                                  : b.is_negative;
  if (signs_differ && (kWhich == IntegerDiv || kWhich == IntegerMod)) {
    if (std::max(a.count, b.count) > 2) return kDeclined;
    const Wide quotient = a.wide() / b.wide();
    const Wide remainder = a.wide() - quotient * b.wide();
    if (remainder == 0) return finish_wide(hp, kWantsQuotient ? quotient : 0, is_negative);
    return finish_wide(hp, kWantsQuotient ? quotient + 1 : b.wide() - remainder, is_negative);
  }
  if (b.count == 1) {
    const uint64_t remainder = divide_by_limb(draft(hp), a, b.low);
    return kWantsQuotient ? finish(hp, a.count, is_negative) : finish_wide(hp, remainder, is_negative);
  }
  if (a.count < b.count) {
    if (kWantsQuotient) return finish_wide(hp, 0, false);
    for (size_t i = 0; i < a.count; ++i) draft(hp)[i] = a.limb(i);
    return finish(hp, a.count, is_negative);
  }
  uint64_t* const unwanted = draft(hp) + kFewLimbs;
  mpn_tdiv_qr(kWantsQuotient ? draft(hp) : unwanted, kWantsQuotient ? unwanted : draft(hp), 0, a.limbs,
              static_cast<mp_size_t>(a.count), b.limbs, static_cast<mp_size_t>(b.count));
  return finish(hp, kWantsQuotient ? a.count - b.count + 1 : b.count, is_negative);
}

// The bits of a negative number are the complement of those of its magnitude less one.
template <typename Operation>
[[gnu::always_inline]] inline Reply bitwise(uint64_t* hp, const Number& a, const Number& b) {
  const size_t count = std::max(a.count, b.count);
  if (!a.is_negative && !b.is_negative) {
    if (count <= 2) return finish_wide(hp, Operation{}(a.wide(), b.wide()), false);
    combine(hp, a, b, Operation{});
    return finish(hp, count, false);
  }
  const bool is_negative = Operation{}(a.is_negative, b.is_negative);
  const auto negation = [](bool applies) {
    return [mask = 0 - uint64_t{applies}, carry = uint64_t{applies}](uint64_t limb) mutable {
      const uint64_t result = (limb ^ mask) + carry;
      carry &= uint64_t{result == 0};
      return result;
    };
  };
  auto step = [of_a = negation(a.is_negative), of_b = negation(b.is_negative),
               of_result = negation(is_negative)](uint64_t x, uint64_t y) mutable {
    return of_result(Operation{}(of_a(x), of_b(y)));
  };
  combine(hp, a, b, std::ref(step));
  draft(hp)[count] = step(0, 0);
  return finish(hp, count + 1, is_negative);
}

[[gnu::always_inline]] inline Reply shift(uint64_t* hp, const Number& a, int64_t distance) {
  const uint64_t length = distance < 0 ? 0 - static_cast<uint64_t>(distance) : distance;
  const size_t whole = length / kLimbBits;
  const size_t part = length % kLimbBits;
  if (distance < 0) {
    if (a.is_negative) return kDeclined;
    if (whole >= a.count) return finish_wide(hp, 0, false);
    for (size_t i = whole; i < a.count; ++i)
      draft(hp)[i - whole] = static_cast<uint64_t>((Wide{a.limb(i + 1)} << kLimbBits | a.limb(i)) >> part);
    return finish(hp, a.count - whole, false);
  }
  if (whole >= kFewLimbs) return kDeclined;
  whole <= 4 ? std::fill_n(draft(hp), 4, 0) : std::fill_n(draft(hp), kFewLimbs, 0);
  uint64_t carry = 0;
#pragma clang loop unroll(disable) vectorize(disable)
  for (size_t i = 0; i < a.count; ++i) {
    const Wide shifted = Wide{a.limb(i)} << part;
    draft(hp)[whole + i] =
        static_cast<uint64_t>(shifted) | std::exchange(carry, static_cast<uint64_t>(shifted >> kLimbBits));
  }
  draft(hp)[whole + a.count] = carry;
  return finish(hp, whole + a.count + 1, a.is_negative);
}

template <Primitive kWhich>
[[gnu::always_inline]] inline Reply attempt(uint64_t* hp, const Number& a, uint64_t second) {
  if (kWhich == IntegerToWord) return {hp, a.is_negative ? 0 - a.low : a.low};
  if (a.count > kFewLimbs) return kDeclined;
  if (kWhich == IntegerPopCount) {
    int64_t ones = 0;
    for (size_t i = 0; i < a.count; ++i) ones += std::popcount(a.limb(i));
    return {hp, static_cast<uint64_t>(a.is_negative ? -ones : ones)};
  }
  if (kWhich == IntegerShift) return shift(hp, a, static_cast<int64_t>(second));
  Number b(second);
  if (b.count > kFewLimbs) return kDeclined;
  switch (kWhich) {
    case IntegerCompare: {
      const int64_t order = a.is_negative == b.is_negative ? compare(a, b) : 1;
      return {hp, static_cast<uint64_t>(a.is_negative ? -order : order)};
    }
    case IntegerSub:
      b.is_negative = !b.is_negative;
      [[fallthrough]];
    case IntegerAdd:
      return add(hp, a, b);
    case IntegerMul:
      return multiply(hp, a, b);
    case IntegerAnd:
      return bitwise<std::bit_and<>>(hp, a, b);
    case IntegerOr:
      return bitwise<std::bit_or<>>(hp, a, b);
    case IntegerXor:
      return bitwise<std::bit_xor<>>(hp, a, b);
    default:
      return divide<kWhich>(hp, a, b);
  }
}

// Generated code passes a safe point soon after any call, and the nursery has slack past its limit.
template <Primitive kWhich>
[[gnu::target("popcnt,bmi,bmi2")]] Reply handle_few(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b,
                                                    const uint64_t* limit) noexcept {
  if (hp <= limit) {
    if (const Reply reply = attempt<kWhich>(hp, Number(a), b); reply.hp != nullptr) return reply;
  }
  return handle_call(hp, call, a, b);
}

Reply handle_any(uint64_t* hp, uint64_t call, uint64_t a, uint64_t b, const uint64_t* /*limit*/) noexcept {
  return handle_call(hp, call, a, b);
}

template <Primitive... kQuick>
constexpr auto make_handlers() {
  std::array<Handler, static_cast<size_t>(abi::Call::Count)> table{};
  table.fill(handle_any);
  for (const Primitive primitive : {ArrayNew, ArrayCopy, BytesNew, BytesCopy})
    table[static_cast<size_t>(primitive)] = handle_array;
  ((table[static_cast<size_t>(kQuick)] = handle_few<kQuick>), ...);
  return table;
}

}  // namespace

const Handler* handlers() {
  static constexpr auto kTable =
      make_handlers<IntegerAdd, IntegerSub, IntegerMul, IntegerQuot, IntegerRem, IntegerDiv, IntegerMod,
                    IntegerAnd, IntegerOr, IntegerXor, IntegerCompare, IntegerShift, IntegerToWord,
                    IntegerPopCount>();
  return kTable.data();
}

}  // namespace lazuli::machine
