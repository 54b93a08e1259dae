//   Add 2 3  =>  5          and the other operations on numbers, unless the result is NaN
//   Add x 0  =>  x          and the other identities
//   Eq x x   =>  1          and the other comparisons

#include "core/constant_folding.h"

#include <bit>
#include <cmath>
#include <optional>

#include "core/terms.h"

namespace lazuli::core {

namespace {

using enum Primitive;
using Folded = std::optional<uint64_t>;

constexpr uint64_t kWordBits = 64;

Folded fold_division(Primitive primitive, uint64_t a, uint64_t b) {
  const auto signed_a = static_cast<int64_t>(a);
  const auto signed_b = static_cast<int64_t>(b);
  if (signed_b == 0 || signed_b == -1) return std::nullopt;
  switch (primitive) {
    case Quot:
      return signed_a / signed_b;
    case Rem:
      return signed_a % signed_b;
    case QuotUnsigned:
      return a / b;
    case RemUnsigned:
      return a % b;
    default:
      return std::nullopt;
  }
}

Folded fold_words(Primitive primitive, uint64_t a, uint64_t b) {
  const auto signed_a = static_cast<int64_t>(a);
  const auto signed_b = static_cast<int64_t>(b);
  int64_t ignored = 0;
  switch (primitive) {
    case Add:
      return a + b;
    case Sub:
      return a - b;
    case Mul:
      return a * b;
    case And:
      return a & b;
    case Or:
      return a | b;
    case Xor:
      return a ^ b;
    case ShiftLeft:
      return a << (b % kWordBits);
    case ShiftRight:
      return signed_a >> (b % kWordBits);
    case ShiftRightUnsigned:
      return a >> (b % kWordBits);
    case MulHighUnsigned:
      return static_cast<__uint128_t>(a) * b >> kWordBits;
    case Max:
      return std::max(signed_a, signed_b);
    case Min:
      return std::min(signed_a, signed_b);
    case PopCount:
      return std::popcount(a);
    case LeadingZeros:
      return std::countl_zero(a);
    case TrailingZeros:
      return std::countr_zero(a);
    case Eq:
      return a == b;
    case Ne:
      return a != b;
    case Lt:
      return signed_a < signed_b;
    case Le:
      return signed_a <= signed_b;
    case LtUnsigned:
      return a < b;
    case LeUnsigned:
      return a <= b;
    case AddOverflows:
      return __builtin_add_overflow(signed_a, signed_b, &ignored);
    case SubOverflows:
      return __builtin_sub_overflow(signed_a, signed_b, &ignored);
    case MulOverflows:
      return __builtin_mul_overflow(signed_a, signed_b, &ignored);
    default:
      return fold_division(primitive, a, b);
  }
}

float low_half(uint64_t bits) { return std::bit_cast<float>(static_cast<uint32_t>(bits)); }

std::optional<double> fold_doubles(Primitive primitive, const Operands& operands) {
  const auto [a, b, c] = std::bit_cast<std::array<double, 3>>(operands);
  const float x = low_half(operands[0]);
  const float y = low_half(operands[1]);
  switch (primitive) {
    case DoubleAdd:
      return a + b;
    case DoubleSub:
      return a - b;
    case DoubleMul:
      return a * b;
    case DoubleDiv:
      return a / b;
    case DoubleNegate:
      return -a;
    case DoubleAbs:
      return std::abs(a);
    case DoubleSqrt:
      return std::sqrt(a);
    case DoubleFma:
      return std::fma(a, b, c);
    case DoubleToFloat:
      return single(static_cast<float>(a));
    case IntToFloat:
      return single(static_cast<float>(static_cast<int64_t>(operands[0])));
    case FloatAdd:
      return single(x + y);
    case FloatSub:
      return single(x - y);
    case FloatMul:
      return single(x * y);
    case FloatDiv:
      return single(x / y);
    case FloatToDouble:
      return x;
    case IntToDouble:
      return static_cast<double>(static_cast<int64_t>(operands[0]));
    case BitsToDouble:
      return a;
    default:
      return std::nullopt;
  }
}

Folded fold_doubles_to_word(Primitive primitive, const Operands& operands) {
  constexpr double kWordRange = 0x1p63;
  const auto [a, b, unused] = std::bit_cast<std::array<double, 3>>(operands);
  switch (primitive) {
    case DoubleEq:
      return a == b;
    case DoubleLt:
      return a < b;
    case DoubleLe:
      return a <= b;
    case FloatEq:
      return low_half(operands[0]) == low_half(operands[1]);
    case FloatLt:
      return low_half(operands[0]) < low_half(operands[1]);
    case FloatLe:
      return low_half(operands[0]) <= low_half(operands[1]);
    case DoubleToBits:
      return operands[0];
    case DoubleToInt:
      return std::abs(a) < kWordRange ? Folded(static_cast<int64_t>(a)) : std::nullopt;
    default:
      return std::nullopt;
  }
}

Folded fold_same_operands(Primitive primitive) {
  switch (primitive) {
    case Eq:
    case Le:
    case LeUnsigned:
      return 1;
    case Ne:
    case Lt:
    case LtUnsigned:
    case Sub:
    case Xor:
      return 0;
    default:
      return std::nullopt;
  }
}

bool is_identity(Primitive primitive, const Expr* operand, bool is_right) {
  if (operand->kind != Kind::Word) return false;
  switch (primitive) {
    case Add:
    case Or:
    case Xor:
      return operand->word == 0;
    case Sub:
    case ShiftLeft:
    case ShiftRight:
    case ShiftRightUnsigned:
      return is_right && operand->word == 0;
    case Mul:
      return operand->word == 1;
    case And:
      return operand->word == -1;
    default:
      return false;
  }
}

}  // namespace

std::optional<uint64_t> compute(Primitive primitive, const Operands& operands) {
  if (info(primitive).result == 'd') {
    const std::optional<double> real = fold_doubles(primitive, operands);
    return real && !std::isnan(*real) ? Folded(std::bit_cast<uint64_t>(*real)) : std::nullopt;
  }
  if (info(primitive).arguments[0] == 'd') return fold_doubles_to_word(primitive, operands);
  return fold_words(primitive, operands[0], operands[1]);
}

double single(float value) { return std::bit_cast<double>(uint64_t{std::bit_cast<uint32_t>(value)}); }

uint64_t literal_bits(const Expr* literal) {
  return literal->kind == Kind::Word ? literal->word : std::bit_cast<uint64_t>(literal->real);
}

Expr* fold_constants(Program& program, const Expr* primitive) {
  const Primitive operation = primitive->primitive;
  Expr* left = primitive->args.front();
  Expr* right = primitive->args.back();
  Folded folded;
  if (std::ranges::all_of(primitive->args, is_literal)) {
    Operands operands{};
    std::ranges::transform(primitive->args, operands.begin(), literal_bits);
    folded = compute(operation, operands);
  } else if (left->kind == Kind::Var && is_var(right, left->var)) {
    folded = fold_same_operands(operation);
  }
  if (folded && info(operation).result == 'd') return program.real(std::bit_cast<double>(*folded));
  if (folded) return program.word(static_cast<int64_t>(*folded));
  if (is_identity(operation, right, true)) return left;
  return is_identity(operation, left, false) ? right : nullptr;
}

}  // namespace lazuli::core
