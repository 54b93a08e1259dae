// The handlers for short Integers must give what GMP gives, in the same form.
#include <gtest/gtest.h>

#include <random>

#include "machine/handlers.h"
#include "machine/primitives.h"

namespace lazuli::machine {
namespace {

using enum Primitive;

class FewLimbs : public testing::Test {
 protected:
  // Its limbs are mostly those at which carries and the forms of results change.
  uint64_t number() {
    constexpr std::array<uint64_t, 9> kEdges{0,         0,          1,          8,         1ULL << 55,
                                             INT64_MAX, 1ULL << 63, UINT64_MAX, UINT64_MAX};
    const auto word = [&](uint64_t bits) { return heap_.make_word(static_cast<int64_t>(bits)).bits; };
    uint64_t result = word(0);
    for (size_t limbs = 1 + random_() % (random_() % 8 == 0 ? 16 : 3); limbs > 0; --limbs) {
      const uint64_t limb =
          random_() % 4 == 0 ? random_() >> random_() % 64 : kEdges[random_() % kEdges.size()];
      for (const uint64_t half : {limb >> 32, limb & UINT32_MAX})
        result = slowly(IntegerAdd, slowly(IntegerShift, result, 32), word(half));
    }
    return random_() % 2 == 0 ? result : slowly(IntegerSub, word(0), result);
  }

  uint64_t slowly(Primitive primitive, uint64_t a, uint64_t b = 0) {
    return run_primitive(heap_, primitive, a, b);
  }

  uint64_t quickly(Primitive primitive, uint64_t a, uint64_t b = 0) {
    const auto call = static_cast<uint64_t>(primitive);
    const Reply reply = handlers()[call](heap_.top(), call, a, b, heap_.limit());
    heap_.set_top(reply.hp);
    return reply.result;
  }

  std::string form(uint64_t bits) {
    const Value value{bits};
    return fmt::format("{} {} {}", Value{slowly(IntegerShow, bits)}.bytes(), value.tag(),
                       value.tag() == 2 ? value.pointer(0).bytes().size() : 0);
  }

  void check(Primitive primitive, uint64_t a, uint64_t b) {
    ASSERT_EQ(form(quickly(primitive, a, b)), form(slowly(primitive, a, b)))
        << info(primitive).name << " " << form(a) << ", "
        << (primitive == IntegerShift ? std::to_string(b) : form(b));
  }

  heap::Heap heap_{{.nursery_bytes = 1 << 20}};
  std::mt19937_64 random_;
};

TEST_F(FewLimbs, ShortArraysAreMadeAsLongOnesAre) {
  const auto contents = [](uint64_t bits) {
    const Value value{bits};
    std::vector words(value.object(), value.object() + value.header().words());
    words.push_back(value.tag());
    return words;
  };
  for (const uint64_t length : {0, 1, 7, 8, 257, 1023}) {
    std::fill_n(heap_.top(), 8 * length + 16, UINT64_MAX);
    const uint64_t item = Value::small_word(5).bits;
    const uint64_t array = quickly(ArrayNew, length, item);
    const uint64_t bytes = quickly(BytesNew, length);
    EXPECT_EQ(contents(array), contents(slowly(ArrayNew, length, item)));
    EXPECT_EQ(contents(bytes), contents(slowly(BytesNew, length)));
    for (size_t i = 0; i < length; ++i) {
      Value{array}.pointer(i) = Value::small_word(static_cast<int64_t>(i));
      Value{bytes}.data()[i] = static_cast<char>(i + 1);
    }
    EXPECT_EQ(contents(quickly(ArrayCopy, array)), contents(array));
    EXPECT_EQ(contents(quickly(BytesCopy, bytes)), contents(bytes));
  }
}

// What they decline needs a running machine, and is left out.
TEST_F(FewLimbs, AgreeWithGmp) {
  const uint64_t zero = Value::small_word(0).bits;
  for (int round = 0; round < 20'000 && !HasFailure(); ++round) {
    if (round % 16 == 0) heap_.collect();
    const uint64_t a = number();
    const uint64_t b = round % 32 == 0 ? a : number();
    for (const Primitive primitive : {IntegerAdd, IntegerSub, IntegerMul, IntegerAnd, IntegerOr, IntegerXor})
      check(primitive, a, b);
    for (const Primitive primitive : {IntegerCompare, IntegerToWord, IntegerPopCount})
      ASSERT_EQ(quickly(primitive, a, b), slowly(primitive, a, b)) << info(primitive).name;

    const auto is_negative = [&](uint64_t x) {
      return static_cast<int64_t>(slowly(IntegerCompare, x, zero)) < 0;
    };
    const auto is_wide = [&](uint64_t x) { return slowly(IntegerLog2, x) < 128; };
    check(IntegerShift, a, random_() % (round % 2 == 0 ? 130 : 1024));
    if (!is_negative(a)) check(IntegerShift, a, 0 - random_() % 300);
    if (b == zero) continue;
    for (const Primitive primitive : {IntegerQuot, IntegerRem}) check(primitive, a, b);
    if (is_negative(a) != is_negative(b) && !(is_wide(a) && is_wide(b))) continue;
    for (const Primitive primitive : {IntegerDiv, IntegerMod}) check(primitive, a, b);
  }
}

}  // namespace
}  // namespace lazuli::machine
