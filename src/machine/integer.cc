// The Integer primitives, by GMP, for what few_limbs.cc leaves. A long one throws LongOperation.
#include <gmp.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <string>

#include "machine/big.h"
#include "machine/primitives.h"

namespace lazuli::machine {
namespace {

// A read-only view of an Integer.
class Operand {
 public:
  explicit Operand(uint64_t bits) {
    const Value value{bits};
    LAZULI_CHECK_JOB(value.is_evaluated());
    if (value.tag() == kBig.tag()) {
      uint64_t* words = words_of(value);
      view_ = {0, static_cast<int>(words[0]), words + 1};
    } else {
      const int64_t small = value.is_immediate() ? value.payload() : static_cast<int64_t>(value.raw(0));
      limb_ = small < 0 ? 0 - static_cast<uint64_t>(small) : small;
      view_ = {0, static_cast<int>(small > 0) - static_cast<int>(small < 0), &limb_};
    }
  }
  Operand(const Operand&) = delete;
  Operand& operator=(const Operand&) = delete;

  [[nodiscard]] mpz_srcptr get() const { return &view_; }
  [[nodiscard]] int64_t bits() const { return static_cast<int64_t>(mpz_sizeinbase(get(), 2)); }
  [[nodiscard]] size_t limbs() const { return mpz_size(get()); }
  // Of the magnitude, and 0 past its end.
  [[nodiscard]] mp_limb_t limb(size_t index) const {
    return mpz_getlimbn(get(), static_cast<mp_size_t>(index));
  }
  [[nodiscard]] bool is_negative() const { return mpz_sgn(get()) < 0; }

 private:
  mp_limb_t limb_ = 0;
  __mpz_struct view_;
};

// Where results are computed, so that most operations allocate nothing outside the heap.
mpz_ptr scratch() {
  struct Scratch {
    Scratch() { mpz_init(number); }
    ~Scratch() { mpz_clear(number); }
    mpz_t number;
  };
  static thread_local Scratch scratch;
  return scratch.number;
}

uint64_t store(heap::Heap& heap, mpz_srcptr number) {
  if (mpz_size(number) <= 1 && mpz_fits_slong_p(number) != 0) return heap.make_word(mpz_get_si(number)).bits;
  const size_t limbs = mpz_size(number);
  const Value bytes = heap.allocate(limbs_header(limbs));
  bytes.raw(0) = mpz_sgn(number) < 0 ? 0 - limbs : limbs;
  std::copy_n(mpz_limbs_read(number), limbs, &bytes.raw(1));
  const Value big = heap.allocate(kBig);
  big.pointer(0) = bytes;
  if (constexpr size_t kKeptLimbs = 1 << 16; limbs > kKeptLimbs) mpz_realloc2(scratch(), 0);
  return big.bits;
}

// GMP ends the process if it cannot allocate, and needs several times a result's size to compute it.
void check_size(const heap::Heap& heap, uint64_t bits) {
  if (bits / 8 > std::min<uint64_t>(heap.limit_bytes() / 8, (max_length(Kind::Bytes) - 1) / 2)) {
    throw heap::OutOfMemory("out of memory: an Integer of {} bits is too large", bits);
  }
}

// The sign, then the limbs.
std::string to_bytes(mpz_srcptr number) {
  std::string bytes(sizeof(mp_limb_t), mpz_sgn(number) < 0 ? '-' : '+');
  return bytes.append(reinterpret_cast<const char*>(mpz_limbs_read(number)),
                      mpz_size(number) * sizeof(mp_limb_t));
}

mpz_srcptr view_of(std::string_view bytes, mpz_ptr view) {
  const auto limbs = static_cast<mp_size_t>(bytes.size() / sizeof(mp_limb_t) - 1);
  return mpz_roinit_n(view, reinterpret_cast<const mp_limb_t*>(bytes.data()) + 1,
                      bytes.front() == '-' ? -limbs : limbs);
}

uint64_t from_bytes(heap::Heap& heap, std::string_view bytes) {
  mpz_t view;
  return store(heap, view_of(bytes, view));
}

// About how many nanoseconds an operation on numbers of these many limbs takes. A product costs one for each
// pair of limbs until GMP's faster methods take over, and the others cost some products.
uint64_t cost_of(Primitive primitive, uint64_t left, uint64_t right) {
  const auto product = [](uint64_t a, uint64_t b) {
    return std::max(a, b) * std::min({a, b, uint64_t{200}});
  };
  const auto division = [&](uint64_t a, uint64_t b) { return a < b ? 0 : 3 * product(a - b, b); };
  const auto [shorter, longer] = std::minmax(left, right);
  switch (primitive) {
    case Primitive::IntegerMul:
      return product(left, right);
    case Primitive::IntegerQuot:
    case Primitive::IntegerRem:
    case Primitive::IntegerDiv:
    case Primitive::IntegerMod:
      return division(left, right);
    case Primitive::IntegerGcd:
      return division(longer, shorter) + 30 * product(shorter, shorter);
    case Primitive::IntegerShow:
    case Primitive::IntegerRead:
      return 6 * product(left, left);
    default:
      return 0;
  }
}

// While it lasts, the evaluator does nothing else, and the heap's others cannot collect.
bool is_long(const heap::Heap& heap, uint64_t nanoseconds) {
  constexpr uint64_t kAloneNanoseconds = 100'000'000;
  constexpr uint64_t kSharedHeapNanoseconds = 2'000'000;
  return nanoseconds > (heap.evaluators() == 1 ? kAloneNanoseconds : kSharedHeapNanoseconds);
}

// One of this cost must end when its job does. After a fork, every page that malloc gave faults once more.
constexpr uint64_t kHugeNanoseconds = 2'000'000'000;

[[noreturn]] void set_aside(size_t limbs, uint64_t nanoseconds, std::function<SideWork::Compute()> prepare,
                            LongOperation::Finish finish) {
  constexpr size_t kSpaceBytesPerLimb = 8 * sizeof(mp_limb_t);
  throw LongOperation{std::move(prepare), finish, limbs * kSpaceBytesPerLimb, nanoseconds > kHugeNanoseconds};
}

uint64_t binary(heap::Heap& heap, Primitive primitive, void (*operation)(mpz_ptr, mpz_srcptr, mpz_srcptr),
                uint64_t a, uint64_t b) {
  const Operand left(a);
  const Operand right(b);
  check_size(heap, (left.limbs() + right.limbs()) * GMP_LIMB_BITS);
  if (const uint64_t cost = cost_of(primitive, left.limbs(), right.limbs()); is_long(heap, cost)) {
    const auto prepare = [=] {
      return [operation, x = to_bytes(Operand(a).get()), y = to_bytes(Operand(b).get())] {
        mpz_t x_view;
        mpz_t y_view;
        operation(scratch(), view_of(x, x_view), view_of(y, y_view));
        return to_bytes(scratch());
      };
    };
    set_aside(left.limbs() + right.limbs(), cost, prepare, from_bytes);
  }
  operation(scratch(), left.get(), right.get());
  return store(heap, scratch());
}

uint64_t shift(heap::Heap& heap, const Operand& number, int64_t count) {
  if (count < 0) {
    mpz_fdiv_q_2exp(scratch(), number.get(), 0 - static_cast<uint64_t>(count));
  } else {
    if (mpz_sgn(number.get()) != 0) check_size(heap, number.bits() + static_cast<uint64_t>(count));
    mpz_mul_2exp(scratch(), number.get(), count);
  }
  return store(heap, scratch());
}

double encode_double(const Operand& mantissa, int64_t exponent) {
  constexpr int64_t kPrecision = 53;
  constexpr int64_t kLeastExponent = -1074;
  constexpr int64_t kBeyondAnyRange = int64_t{1} << 40;
  exponent = std::clamp(exponent, -kBeyondAnyRange, kBeyondAnyRange);
  const int64_t dropped = std::max({int64_t{0}, mantissa.bits() - kPrecision, kLeastExponent - exponent});
  mpz_abs(scratch(), mantissa.get());
  const bool half = dropped > 0 && mpz_tstbit(scratch(), dropped - 1) != 0;
  const bool above_half = half && mpz_scan1(scratch(), 0) < static_cast<mp_bitcnt_t>(dropped - 1);
  mpz_tdiv_q_2exp(scratch(), scratch(), dropped);
  uint64_t kept = mpz_get_ui(scratch());
  if (above_half || (half && kept % 2 == 1)) ++kept;
  const double magnitude =
      std::ldexp(static_cast<double>(kept), static_cast<int>(std::min<int64_t>(exponent + dropped, 4096)));
  return mpz_sgn(mantissa.get()) < 0 ? -magnitude : magnitude;
}

std::string to_digits(mpz_srcptr number) {
  std::string text(mpz_sizeinbase(number, 10) + 2, '\0');
  text.resize(std::strlen(mpz_get_str(text.data(), 10, number)));
  return text;
}

uint64_t show(heap::Heap& heap, uint64_t a) {
  const Operand number(a);
  const auto finish = [](heap::Heap& into, std::string_view text) { return into.make_bytes(text).bits; };
  if (const uint64_t cost = cost_of(Primitive::IntegerShow, number.limbs(), 0); is_long(heap, cost)) {
    const auto prepare = [a] {
      return [bytes = to_bytes(Operand(a).get())] {
        mpz_t view;
        return to_digits(view_of(bytes, view));
      };
    };
    set_aside(number.limbs(), cost, prepare, finish);
  }
  return finish(heap, to_digits(number.get()));
}

mpz_srcptr from_digits(const std::string& digits) {
  LAZULI_CHECK_JOB(mpz_set_str(scratch(), digits.c_str(), 10) == 0);
  return scratch();
}

uint64_t read(heap::Heap& heap, std::string_view digits) {
  constexpr size_t kDigitsInALimb = 19;
  const size_t limbs = digits.size() / kDigitsInALimb;
  if (const uint64_t cost = cost_of(Primitive::IntegerRead, limbs, 0); is_long(heap, cost)) {
    const auto prepare = [digits] {
      return [copy = std::string(digits)] { return to_bytes(from_digits(copy)); };
    };
    set_aside(limbs, cost, prepare, from_bytes);
  }
  return store(heap, from_digits(std::string(digits)));
}

uint64_t low_word(const Operand& number) {
  return number.is_negative() ? 0 - number.limb(0) : number.limb(0);
}

// As GHC does, the count for a negative number is that of its magnitude, negated.
uint64_t population(const Operand& number) {
  if (number.limbs() == 0) return 0;
  return mpn_popcount(number.get()->_mp_d, static_cast<mp_size_t>(number.limbs())) * mpz_sgn(number.get());
}

}  // namespace

uint64_t run_integer_primitive(heap::Heap& heap, Primitive primitive, uint64_t a, uint64_t b) {
  switch (primitive) {
    case Primitive::IntegerAdd:
      return binary(heap, primitive, mpz_add, a, b);
    case Primitive::IntegerSub:
      return binary(heap, primitive, mpz_sub, a, b);
    case Primitive::IntegerMul:
      return binary(heap, primitive, mpz_mul, a, b);
    case Primitive::IntegerQuot:
      return binary(heap, primitive, mpz_tdiv_q, a, b);
    case Primitive::IntegerRem:
      return binary(heap, primitive, mpz_tdiv_r, a, b);
    case Primitive::IntegerDiv:
      return binary(heap, primitive, mpz_fdiv_q, a, b);
    case Primitive::IntegerMod:
      return binary(heap, primitive, mpz_fdiv_r, a, b);
    case Primitive::IntegerGcd:
      return binary(heap, primitive, mpz_gcd, a, b);
    case Primitive::IntegerAnd:
      return binary(heap, primitive, mpz_and, a, b);
    case Primitive::IntegerOr:
      return binary(heap, primitive, mpz_ior, a, b);
    case Primitive::IntegerXor:
      return binary(heap, primitive, mpz_xor, a, b);
    case Primitive::IntegerCompare:
      return std::clamp<int64_t>(mpz_cmp(Operand(a).get(), Operand(b).get()), -1, 1);
    case Primitive::IntegerShift:
      return shift(heap, Operand(a), static_cast<int64_t>(b));
    case Primitive::IntegerToWord:
      return low_word(Operand(a));
    case Primitive::IntegerPopCount:
      return population(Operand(a));
    case Primitive::IntegerLog2:
      return Operand(a).bits() - 1;
    case Primitive::IntegerShow:
      return show(heap, a);
    case Primitive::IntegerRead:
      return read(heap, Value{a}.bytes());
    case Primitive::IntegerEncodeDouble:
      return std::bit_cast<uint64_t>(encode_double(Operand(a), static_cast<int64_t>(b)));
    default:
      check_failed("the primitive belongs to the runtime", __FILE__, __LINE__);
  }
}

}  // namespace lazuli::machine
