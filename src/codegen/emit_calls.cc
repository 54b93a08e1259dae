// Calls, returns, and the evaluation and update of thunks.
#include <llvm/IR/Module.h>

#include "base/error.h"
#include "codegen/builder.h"
#include "codegen/emit.h"
#include "codegen/emitter.h"

namespace lazuli::codegen {

namespace {

constexpr unsigned kCollectedAddressSpace = 1;

size_t spill_offset(size_t index) {
  if (index >= std::tuple_size_v<decltype(abi::Registers::spill)>) {
    throw Error("a function has too many arguments or results to compile");
  }
  return offsetof(abi::Registers, spill) + index * sizeof(uint64_t);
}

}  // namespace

void Emitter::receive_arguments() {
  hp_ = function_->getArg(0);
  for (size_t i = 0; i < procedure_.params.size(); ++i) {
    set(procedure_.params[i], i < abi::kArgumentRegisters
                                  ? function_->getArg(1 + i)
                                  : load_register(spill_offset(i - abi::kArgumentRegisters)));
  }
}

Emitter::Word Emitter::callee(const Atom& code) {
  return code.is_symbol() ? global(code) : address(get(code), 0);
}

// Stores the words that the registers cannot hold, and returns hp and the others.
Emitter::Words Emitter::with_spill(Words words, size_t in_registers) {
  for (size_t i = in_registers; i < words.size(); ++i)
    store_register(spill_offset(i - in_registers), words[i]);
  words.truncate(std::min(words.size(), in_registers));
  words.insert(words.begin(), hp_);
  return words;
}

void Emitter::call(Word code, const Words& args, const Instruction& instruction,
                   std::span<const Local> results) {
  const Words passed = with_spill(args, abi::kArgumentRegisters);
  llvm::Type* root_type = ir_.getPtrTy(kCollectedAddressSpace);
  Words roots;
  Words apart;  // What the stack map lists before the roots: the thunk, and then the slots.
  for (const Local root : instruction.roots) {
    roots.push_back(ir_.CreateIntToPtr(values_[root], root_type));
    if (procedure_.is_thunk() && root == procedure_.params.back()) apart = {roots.back()};
  }
  if (instruction.slot_roots) apart.push_back(slots_);
  const uint64_t id = instruction.slot_roots     ? kFirstSlotsId + *instruction.slot_roots
                      : instruction.only_updates ? kOnlyUpdatesId
                                                 : 0;
  llvm::FunctionType* type =
      llvm::FunctionType::get(type_->getReturnType(), type_->params().take_front(passed.size()), false);
  llvm::CallInst* statepoint =
      ir_.CreateGCStatepointCall(id, 0, {type, code}, passed, llvm::ArrayRef(apart), roots);
  statepoint->setCallingConv(llvm::CallingConv::GHC);
  const Word returned = ir_.CreateGCResult(statepoint, type->getReturnType());
  for (int i = 0; i < std::ssize(roots); ++i) {
    const Word moved = ir_.CreateGCRelocate(statepoint, i, i, root_type);
    values_[instruction.roots[i]] = ir_.CreatePtrToInt(moved, ir_.getInt64Ty());
  }
  hp_ = ir_.CreateExtractValue(returned, 0);
  for (size_t i = 0; i < results.size(); ++i) {
    set(results[i], i < abi::kResultRegisters ? ir_.CreateExtractValue(returned, 1 + i)
                                              : load_register(spill_offset(i - abi::kResultRegisters)));
  }
}

void Emitter::tail_call(Word code, const Words& args) {
  Words passed = with_spill(args, abi::kArgumentRegisters);
  passed.resize(type_->getNumParams(), llvm::PoisonValue::get(ir_.getInt64Ty()));
  llvm::CallInst* jump = ir_.CreateCall(type_, code, passed);
  jump->setCallingConv(llvm::CallingConv::GHC);
  jump->setTailCallKind(llvm::CallInst::TCK_MustTail);
  ir_.CreateRet(jump);
}

void Emitter::give(const Words& results) {
  const Words passed = with_spill(results, abi::kResultRegisters);
  ir_.CreateAggregateRet(passed.data(), passed.size());
}

void Emitter::emit_return(const Instruction& instruction) {
  const Words results = get_all(instruction.args);
  if (instruction.checks_heap) {
    side_exit(is_past_limit(), kRarely,
              [&] { tail_call(global(Atom::stub(abi::Stub::YieldAndReturn)), results); });
  }
  give(results);
}

void Emitter::enter(const Instruction& instruction) {
  const Word value = get(instruction.args[0]);
  side_exit(has_no_bits(value, Value::kTagMask), kOften, [&] { tail_call(code_of(value), {value}); });
  give({value});
}

void Emitter::claim(const Instruction& instruction) {
  const Word thunk = get(instruction.args[0]);
  const Word is_shared =
      ir_.CreateICmpUGE(ir_.CreateSub(thunk, load_register(offsetof(abi::Registers, private_from))),
                        load_register(offsetof(abi::Registers, private_bytes)));
  const auto [shared, alone] = fork(is_shared, kSometimes);
  llvm::BasicBlock* claimed = llvm::BasicBlock::Create(ir_.getContext(), "", function_, alone->getNextNode());
  ir_.SetInsertPoint(alone);
  store(thunk, 0, load_register(offsetof(abi::Registers, blackhole)));
  ir_.CreateBr(claimed);

  ir_.SetInsertPoint(shared);
  llvm::CallInst* has_won =
      ir_.CreateCall(llvm::cast<llvm::Function>(global(Atom::stub(abi::Stub::TryClaim))), {thunk});
  has_won->setCallingConv(llvm::CallingConv::PreserveMost);
  side_exit(ir_.CreateIsNull(has_won), kRarely,
            [&] { tail_call(global(Atom::stub(abi::Stub::Claim)), {thunk}); });
  ir_.CreateBr(claimed);
  ir_.SetInsertPoint(claimed);
}

void Emitter::update(const Instruction& instruction) {
  const Word thunk = get(instruction.args[0]);
  const Word value = get(instruction.args[1]);
  llvm::BasicBlock* slow = nullptr;
  const auto leave_to_stub_if = [&](Word condition) {
    side_exit(condition, kRarely, [&] {
      if (slow != nullptr) return static_cast<void>(ir_.CreateBr(slow));
      slow = ir_.GetInsertBlock();
      tail_call(global(Atom::stub(abi::Stub::Update)), {thunk, value});
    });
  };
  if (instruction.checks_heap) leave_to_stub_if(is_past_limit());
  leave_to_stub_if(ir_.CreateNot(is_near(thunk)));
  leave_to_stub_if(ir_.CreateICmpNE(load(thunk, 0), load_register(offsetof(abi::Registers, updatable))));
  store(thunk, offset_of(1, 0), value);
  ir_.CreateAlignedStore(number(abi::kIndirection.bits), address(thunk, 0), llvm::Align(8))
      ->setAtomic(llvm::AtomicOrdering::Release);
  give({value});
}

void Emitter::shorten(const Instruction& instruction) {
  const Word value = get(instruction.args[0]);
  side_path(has_no_bits(value, Value::kTagMask), kSometimes, instruction, [&] {
    const Word is_link = is_indirection(value);
    set(instruction.results[0], ir_.CreateSelect(is_link, load_in_order(value, offset_of(1, 0)), value));
  });
}

void Emitter::evaluate(const Instruction& instruction, Odds odds) {
  const Local local = instruction.results[0];
  const Word value = values_[local];
  if (instruction.expects_thunk) {
    return side_path(has_no_bits(value, Value::kTagMask), kMostly, instruction,
                     [&] { call(code_of(value), {value}, instruction, {&local, 1}); });
  }
  side_path(has_no_bits(value, Value::kTagMask), odds, instruction, [&] {
    const Word code = load_in_order(value, 0, 32);
    set(local, load_in_order(value, offset_of(1, 0)));
    side_path(ir_.CreateICmpNE(code, number(abi::kIndirection.low())), kOften, instruction,
              [&] { call(address(code, 0), {value}, instruction, {&local, 1}); });
  });
}

// Of the tags 0, 1 and 7 that the value can have, only an immediate's has either of the two higher bits.
void Emitter::evaluate_word(const Instruction& instruction) {
  if (instruction.expects_thunk) {
    evaluate(instruction, kMostly);
    return unbox(instruction);
  }
  const Word value = get(instruction.args[0]);
  set(instruction.results[1], ir_.CreateAShr(value, Value::kPayloadShift));
  side_path(has_no_bits(value, Value::kImmediateTag - 1), kSometimes, instruction, [&] {
    evaluate(instruction, kOften);
    unbox(instruction);
  });
}

void Emitter::constant(const Instruction& instruction) {
  const Word slot_offset = get(instruction.args[0]);
  const Word value = load(ir_.CreateAdd(load_register(offsetof(abi::Registers, constants)), slot_offset), 0);
  set(instruction.results[0], value);
  side_path(ir_.CreateIsNull(value), kRarely, instruction, [&] {
    const Words args{number(static_cast<uint64_t>(abi::Call::Constant)), ir_.CreateLShr(slot_offset, 3),
                     get(instruction.args[1])};
    call(global(Atom::stub(abi::Stub::Runtime)), args, instruction, instruction.results);
  });
}

// The apply routine starts with a safe point, so choosing it is a way to pass one.
void Emitter::find_code(const Instruction& instruction) {
  const Word header = load(ir_.CreateAnd(get(instruction.args[0]), ~Value::kTagMask), 0);
  const Header wanted = Header::make(Kind::Function, 0, 0, 0, instruction.number);
  const Word matches =
      ir_.CreateICmpEQ(ir_.CreateLShr(header, kArityShift), number(wanted.bits >> kArityShift));
  const Word apply = get(instruction.args[1]);
  Word code = ir_.CreateSelect(matches, ir_.CreateAnd(header, UINT32_MAX), apply);
  if (instruction.checks_heap) code = ir_.CreateSelect(is_past_limit(), apply, code);
  set(instruction.results[0], code);
}

}  // namespace lazuli::codegen
