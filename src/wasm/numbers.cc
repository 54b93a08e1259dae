#include "wasm/numbers.h"

#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/PatternMatch.h>

#include <cmath>
#include <map>
#include <string_view>

#include "base/error.h"
#include "wasm/module.h"

namespace lazuli::wasm {
namespace {

using kernel::Trap;
using llvm::CmpInst;
using llvm::Instruction;
using llvm::Value;
namespace intrinsic = llvm::Intrinsic;

template <typename T>
using ByName = std::map<std::string_view, T>;

// "i32.div_s" gives "div_s".
std::string_view operation_of(wabt::Opcode opcode) { return std::string_view(opcode.GetName()).substr(4); }

Value* canonical(Writer& out, Value* value) {
  return out.CreateSelect(out.CreateFCmpUNO(value, value), llvm::ConstantFP::getQNaN(value->getType()),
                          value);
}

Value* write_division(Writer& out, std::string_view name, Value* a, Value* b) {
  llvm::Type* const type = a->getType();
  out.trap_if(out.CreateIsNull(b), Trap::kDivision);
  if (name == "div_u") return out.CreateUDiv(a, b);
  if (name == "rem_u") return out.CreateURem(a, b);
  Value* const is_minus_one = out.CreateICmpEQ(b, llvm::Constant::getAllOnesValue(type));
  if (name == "rem_s")
    return out.CreateSRem(a, out.CreateSelect(is_minus_one, llvm::ConstantInt::get(type, 1), b));
  Value* const least = out.getInt(llvm::APInt::getSignedMinValue(type->getIntegerBitWidth()));
  out.trap_if(out.CreateAnd(is_minus_one, out.CreateICmpEQ(a, least)), Trap::kOverflow);
  return out.CreateSDiv(a, b);
}

Value* write_on_integers(Writer& out, std::string_view name, Value* a, Value* b) {
  static const ByName<CmpInst::Predicate> kComparisons{
      {"eq", CmpInst::ICMP_EQ},    {"ne", CmpInst::ICMP_NE},    {"lt_s", CmpInst::ICMP_SLT},
      {"lt_u", CmpInst::ICMP_ULT}, {"gt_s", CmpInst::ICMP_SGT}, {"gt_u", CmpInst::ICMP_UGT},
      {"le_s", CmpInst::ICMP_SLE}, {"le_u", CmpInst::ICMP_ULE}, {"ge_s", CmpInst::ICMP_SGE},
      {"ge_u", CmpInst::ICMP_UGE}};
  static const ByName<Instruction::BinaryOps> kOperations{
      {"add", Instruction::Add}, {"sub", Instruction::Sub},    {"mul", Instruction::Mul},
      {"and", Instruction::And}, {"or", Instruction::Or},      {"xor", Instruction::Xor},
      {"shl", Instruction::Shl}, {"shr_s", Instruction::AShr}, {"shr_u", Instruction::LShr}};
  if (kComparisons.contains(name))
    return out.CreateZExt(out.CreateICmp(kComparisons.at(name), a, b), out.getInt32Ty());
  if (name.starts_with("div") || name.starts_with("rem")) return write_division(out, name, a, b);
  if (name.starts_with("rot"))
    return out.CreateIntrinsic(name == "rotl" ? intrinsic::fshl : intrinsic::fshr, {a->getType()}, {a, a, b});
  if (name.starts_with("sh")) b = out.CreateAnd(b, a->getType()->getIntegerBitWidth() - 1);
  return kOperations.contains(name) ? out.CreateBinOp(kOperations.at(name), a, b) : nullptr;
}

// LLVM 19 crashes as it simplifies some nests of its own minimum and maximum.
Value* write_extreme(Writer& out, bool is_least, Value* a, Value* b) {
  llvm::Type* const bits = out.getIntNTy(a->getType()->getPrimitiveSizeInBits());
  // Equal numbers differ at most in the sign of a zero.
  Value* const both = out.CreateBinOp(is_least ? Instruction::Or : Instruction::And,
                                      out.CreateBitCast(a, bits), out.CreateBitCast(b, bits));
  Value* const chosen = out.CreateSelect(is_least ? out.CreateFCmpOLT(a, b) : out.CreateFCmpOGT(a, b), a, b);
  Value* const number =
      out.CreateSelect(out.CreateFCmpOEQ(a, b), out.CreateBitCast(both, a->getType()), chosen);
  return out.CreateSelect(out.CreateFCmpUNO(a, b), llvm::ConstantFP::getQNaN(a->getType()), number);
}

Value* write_on_reals(Writer& out, std::string_view name, Value* a, Value* b) {
  static const ByName<CmpInst::Predicate> kComparisons{{"eq", CmpInst::FCMP_OEQ}, {"ne", CmpInst::FCMP_UNE},
                                                       {"lt", CmpInst::FCMP_OLT}, {"gt", CmpInst::FCMP_OGT},
                                                       {"le", CmpInst::FCMP_OLE}, {"ge", CmpInst::FCMP_OGE}};
  static const ByName<Instruction::BinaryOps> kOperations{{"add", Instruction::FAdd},
                                                          {"sub", Instruction::FSub},
                                                          {"mul", Instruction::FMul},
                                                          {"div", Instruction::FDiv}};
  if (kComparisons.contains(name))
    return out.CreateZExt(out.CreateFCmp(kComparisons.at(name), a, b), out.getInt32Ty());
  if (name == "copysign") return out.CreateCopySign(a, b);
  if (name == "min" || name == "max") return write_extreme(out, name == "min", a, b);
  return kOperations.contains(name) ? canonical(out, out.CreateBinOp(kOperations.at(name), a, b)) : nullptr;
}

Value* write_truncation(Writer& out, Value* real, llvm::Type* type, bool is_signed, bool saturates) {
  if (saturates) {
    return out.CreateIntrinsic(is_signed ? intrinsic::fptosi_sat : intrinsic::fptoui_sat,
                               {type, real->getType()}, {real});
  }
  const double end = std::ldexp(1, static_cast<int>(type->getIntegerBitWidth()) - (is_signed ? 1 : 0));
  const auto number = [&](double value) { return llvm::ConstantFP::get(real->getType(), value); };
  Value* const whole = out.CreateUnaryIntrinsic(intrinsic::trunc, real);
  out.trap_if(out.CreateOr(out.CreateFCmpULT(whole, number(is_signed ? -end : 0)),
                           out.CreateFCmpUGE(whole, number(end))),
              Trap::kConversion);
  return is_signed ? out.CreateFPToSI(real, type) : out.CreateFPToUI(real, type);
}

Value* write_conversion(Writer& out, std::string_view name, Value* a, llvm::Type* type) {
  const bool is_signed = name.ends_with("_s");
  if (name.starts_with("wrap") || name.starts_with("extend_")) return out.CreateIntCast(a, type, is_signed);
  for (const auto& [narrow, bits] : {std::pair("extend8_s", 8), {"extend16_s", 16}, {"extend32_s", 32}}) {
    if (name == narrow) return out.CreateSExt(out.CreateTrunc(a, out.getIntNTy(bits)), type);
  }
  if (name.starts_with("trunc_"))
    return write_truncation(out, a, type, is_signed, name.starts_with("trunc_sat"));
  if (name.starts_with("convert")) return is_signed ? out.CreateSIToFP(a, type) : out.CreateUIToFP(a, type);
  if (name.starts_with("demote") || name.starts_with("promote"))
    return canonical(out, out.CreateFPCast(a, type));
  return name.starts_with("reinterpret") ? out.CreateBitCast(a, type) : nullptr;
}

Value* or_refuse(Value* value, wabt::Opcode opcode) {
  if (value == nullptr) refuse_need(fmt::format("the instruction {}", opcode.GetName()));
  return value;
}

// Whether its result, once that is canonical, is the same for every NaN.
bool ignores_bits_of_nans(const llvm::User* user) {
  if (const auto* call = llvm::dyn_cast<llvm::IntrinsicInst>(user))
    return call->getIntrinsicID() != intrinsic::copysign && call->getIntrinsicID() != intrinsic::fabs;
  return llvm::isa<llvm::BinaryOperator, llvm::FCmpInst, llvm::FPExtInst, llvm::FPTruncInst, llvm::FPToSIInst,
                   llvm::FPToUIInst>(user);
}

// Gives what canonical() was applied to, or null.
Value* before_canon(Value* value) {
  using namespace llvm::PatternMatch;  // NOLINT(google-build-using-namespace)
  Value* plain = nullptr;
  llvm::FCmpInst::Predicate predicate{};
  const bool is_canon = match(
      value, m_Select(m_FCmp(predicate, m_Value(plain), m_Deferred(plain)), m_NaN(), m_Deferred(plain)));
  return is_canon && predicate == CmpInst::FCMP_UNO ? plain : nullptr;
}

}  // namespace

Value* write_unary(Writer& out, wabt::Opcode opcode, Value* a) {
  static const ByName<intrinsic::ID> kRoundings{{"ceil", intrinsic::ceil},
                                                {"floor", intrinsic::floor},
                                                {"trunc", intrinsic::trunc},
                                                {"nearest", intrinsic::roundeven},
                                                {"sqrt", intrinsic::sqrt}};
  const std::string_view name = operation_of(opcode);
  if (name == "eqz") return out.CreateZExt(out.CreateIsNull(a), out.getInt32Ty());
  if (name == "clz" || name == "ctz")
    return out.CreateBinaryIntrinsic(name == "clz" ? intrinsic::ctlz : intrinsic::cttz, a, out.getFalse());
  if (name == "popcnt") return out.CreateUnaryIntrinsic(intrinsic::ctpop, a);
  if (name == "neg") return out.CreateFNeg(a);
  if (name == "abs") return out.CreateUnaryIntrinsic(intrinsic::fabs, a);
  if (kRoundings.contains(name)) return canonical(out, out.CreateUnaryIntrinsic(kRoundings.at(name), a));
  return or_refuse(write_conversion(out, name, a, out.type_of(opcode.GetResultType())), opcode);
}

Value* write_binary(Writer& out, wabt::Opcode opcode, Value* a, Value* b) {
  return or_refuse(
      (a->getType()->isIntegerTy() ? write_on_integers : write_on_reals)(out, operation_of(opcode), a, b),
      opcode);
}

void drop_unseen_canons(llvm::Function& function) {
  for (Instruction& instruction : llvm::instructions(function)) {
    if (Value* const plain = before_canon(&instruction))
      instruction.replaceUsesWithIf(plain,
                                    [](const llvm::Use& use) { return ignores_bits_of_nans(use.getUser()); });
  }
}

}  // namespace lazuli::wasm
