// Locals, and the values that branches carry, are variables, which LLVM puts in SSA form. Every access to the
// memory is volatile, or LLVM would drop one whose value is unused, and its trap.
#include "wasm/translate.h"

#include <llvm/IR/Module.h>
#include <wabt/cast.h>

#include <ranges>

#include "base/deep_stack.h"
#include "base/error.h"
#include "codegen/emit.h"
#include "kernel/wasi.h"
#include "wasm/numbers.h"
#include "wasm/writer.h"

namespace lazuli::wasm {
namespace {

using kernel::Request;
using kernel::Trap;
using llvm::Value;
using wabt::cast;
using wabt::ExprType;

constexpr unsigned kOwnParameters = 2;  // The memory and the budget.

// The validator has seen to it. This only keeps a mistake of that one from becoming machine code.
void require_valid(bool condition) {
  if (!condition) throw Error("is not valid WebAssembly");
}

// Several results are passed as integers. Of floats, some would go through x87 registers, which change NaNs.
llvm::Type* as_one_of_several(llvm::Type* result) {
  return llvm::Type::getIntNTy(result->getContext(), result->getPrimitiveSizeInBits());
}

llvm::FunctionType* function_type(llvm::LLVMContext& context, const wabt::FuncSignature& signature) {
  std::vector<llvm::Type*> parameters{llvm::PointerType::get(context, 0), llvm::Type::getInt32Ty(context)};
  for (const wabt::Type type : signature.param_types) parameters.push_back(to_llvm(context, type));
  std::vector<llvm::Type*> results;
  for (const wabt::Type type : signature.result_types) results.push_back(to_llvm(context, type));
  llvm::Type* result = results.empty() ? llvm::Type::getVoidTy(context) : results[0];
  if (results.size() > 1) {
    std::ranges::transform(results, results.begin(), as_one_of_several);
    result = llvm::StructType::get(context, results);
  }
  return llvm::FunctionType::get(result, parameters, /*isVarArg=*/false);
}

std::string symbol_name(uint32_t symbol) { return fmt::format("w{}", symbol); }

llvm::Function* declare(llvm::Module& into, const Module& module, uint32_t function) {
  llvm::FunctionType* const type =
      function_type(into.getContext(), module.tree().funcs.at(function)->decl.sig);
  auto* const declared =
      llvm::cast<llvm::Function>(into.getOrInsertFunction(symbol_name(function), type).getCallee());
  declared->setDSOLocal(true);
  return declared;
}

void write_entry(const Module& module, llvm::Function& function) {
  Writer out(function);
  for (size_t index = 0; index < module.first_globals().size(); ++index)
    out.CreateStore(out.getInt64(module.first_globals()[index]), out.global(index));
  for (const uint32_t start : module.starts())
    out.CreateCall(declare(*function.getParent(), module, start), {out.memory(), function.getArg(1)});
  out.request(Request::kEnd, {});
  out.CreateUnreachable();
}

void write_import(uint32_t import, llvm::Function& function) {
  Writer out(function);
  std::vector<Value*> words;
  for (llvm::Argument& argument : llvm::drop_begin(function.args(), kOwnParameters))
    words.push_back(&argument);
  Value* const error = out.request(Request::kImport, words, import);
  function.getReturnType()->isVoidTy() ? out.CreateRetVoid()
                                       : out.CreateRet(out.CreateTrunc(error, out.getInt32Ty()));
}

class Translator {
 public:
  Translator(const Module& module, llvm::Function& function)
      : module_(module), function_(function), out_(function) {}

  void write_function(const wabt::Func& source, uint64_t frame_bytes) {
    for (llvm::Argument& argument : llvm::drop_begin(function_.args(), kOwnParameters)) add_local(&argument);
    for (const wabt::Type type : source.local_types)
      add_local(llvm::Constant::getNullValue(out_.type_of(type)));
    budget_ = out_.Insert(llvm::BinaryOperator::CreateSub(function_.getArg(1), out_.getInt32(0)));
    llvm::BasicBlock* const body = out_.new_block();
    out_.SetInsertPoint(body);
    const Label end = new_label(source.decl.sig.result_types);
    write_body(source.exprs, end, end, 0);
    land(end);
    if (stack_.size() > 1) {
      for (Value*& result : stack_) result = out_.CreateBitCast(result, as_one_of_several(result->getType()));
      out_.CreateAggregateRet(stack_.data(), stack_.size());
    } else {
      stack_.empty() ? out_.CreateRetVoid() : out_.CreateRet(stack_[0]);
    }

    out_.SetInsertPoint(budget_->getParent());
    if (makes_calls_) {
      const uint64_t cost = std::max(kernel::kCostOfFrame + locals_.size() + most_operands_,
                                     llvm::divideCeil(frame_bytes, kernel::kFrameBytesPerCost));
      budget_->setOperand(1, out_.getInt32(std::min<uint64_t>(cost, kernel::kBudget + 1)));
      function_.addFnAttr("warn-stack-size", std::to_string(cost * kernel::kFrameBytesPerCost));
      out_.trap_if(out_.CreateIsNeg(budget_), Trap::kDepth);
      out_.pause_if_wanted();
    }
    out_.CreateBr(body);
  }

 private:
  // Where a branch goes, and what it takes there.
  struct Label {
    llvm::BasicBlock* block;
    std::vector<llvm::AllocaInst*> values;
  };

  void add_local(Value* first) {
    out_.CreateStore(first, locals_.emplace_back(out_.new_variable(first->getType())));
  }

  void push(Value* value) {
    stack_.push_back(value);
    most_operands_ = std::max(most_operands_, stack_.size());
  }
  Value* pop(llvm::Type* type = nullptr) {
    require_valid(!stack_.empty() && (type == nullptr || stack_.back()->getType() == type));
    Value* const value = stack_.back();
    stack_.pop_back();
    return value;
  }
  Value* pop(wabt::Type type) { return pop(out_.type_of(type)); }
  Value* pop_word() { return pop(out_.getInt32Ty()); }
  Value* pop_condition() { return out_.CreateIsNotNull(pop_word()); }
  Value* load(llvm::AllocaInst* variable) { return out_.CreateLoad(variable->getAllocatedType(), variable); }

  Label new_label(const wabt::TypeVector& types) {
    Label label{out_.new_block()};
    for (const wabt::Type type : types) label.values.push_back(out_.new_variable(out_.type_of(type)));
    return label;
  }

  // Leaves the stack as it is.
  llvm::BasicBlock* prepare_branch(const Label& label) {
    require_valid(stack_.size() >= label.values.size());
    const std::span<Value* const> values = std::span(stack_).last(label.values.size());
    for (size_t i = 0; i < values.size(); ++i) {
      require_valid(values[i]->getType() == label.values[i]->getAllocatedType());
      out_.CreateStore(values[i], label.values[i]);
    }
    return label.block;
  }
  llvm::BasicBlock* prepare_branch(const wabt::Var& depth) {
    require_valid(depth.index() < labels_.size());
    return prepare_branch(*labels_[labels_.size() - 1 - depth.index()]);
  }

  void land(const Label& label) {
    out_.SetInsertPoint(label.block);
    for (llvm::AllocaInst* variable : label.values) push(load(variable));
  }

  // It takes so many values off the stack, and ends with a branch.
  void write_body(const wabt::ExprList& code, const Label& label, const Label& end, size_t parameters) {
    if (deep_stack_is_nearly_full()) throw Error("is too large: its blocks are nested too deeply");
    require_valid(stack_.size() >= parameters);
    const size_t height = stack_.size() - parameters;
    labels_.push_back(&label);
    if (std::all_of(code.begin(), code.end(),
                    [&](const wabt::Expr& instruction) { return write(instruction); }))
      out_.CreateBr(prepare_branch(end));
    labels_.pop_back();
    require_valid(stack_.size() >= height);
    stack_.resize(height);
  }

  void write_block(const wabt::Block& block) {
    const Label end = new_label(block.decl.sig.result_types);
    write_body(block.exprs, end, end, block.decl.GetNumParams());
    land(end);
  }

  void write_loop(const wabt::Block& block) {
    const Label head = new_label(block.decl.sig.param_types);
    const Label end = new_label(block.decl.sig.result_types);
    out_.CreateBr(prepare_branch(head));
    stack_.resize(stack_.size() - head.values.size());
    land(head);
    out_.pause_if_wanted();
    write_body(block.exprs, head, end, head.values.size());
    land(end);
  }

  void write_if(const wabt::IfExpr& choice) {
    Value* const condition = pop_condition();
    const size_t count = choice.true_.decl.GetNumParams();
    require_valid(stack_.size() >= count);
    const std::vector<Value*> parameters(stack_.end() - static_cast<ptrdiff_t>(count), stack_.end());
    llvm::BasicBlock* const yes = out_.new_block();
    llvm::BasicBlock* const no = out_.new_block();
    const Label end = new_label(choice.true_.decl.sig.result_types);
    out_.CreateCondBr(condition, yes, no);
    out_.SetInsertPoint(yes);
    write_body(choice.true_.exprs, end, end, count);
    for (Value* parameter : parameters) push(parameter);
    out_.SetInsertPoint(no);
    write_body(choice.false_, end, end, count);
    land(end);
  }

  void write_branch_if(const wabt::Var& depth) {
    Value* const condition = pop_condition();
    llvm::BasicBlock* const next = out_.new_block();
    out_.CreateCondBr(condition, prepare_branch(depth), next);
    out_.SetInsertPoint(next);
  }

  void write_switch(const wabt::BrTableExpr& table) {
    Value* const index = pop_word();
    std::vector<llvm::BasicBlock*> targets;
    for (const wabt::Var& depth : table.targets) targets.push_back(prepare_branch(depth));
    llvm::SwitchInst* const cases = out_.CreateSwitch(index, prepare_branch(table.default_target));
    for (uint32_t i = 0; i < targets.size(); ++i) cases->addCase(out_.getInt32(i), targets[i]);
  }

  void write_call(const wabt::FuncSignature& signature, Value* callee) {
    llvm::FunctionType* const type = function_type(out_.getContext(), signature);
    makes_calls_ = true;
    std::vector<Value*> arguments{out_.memory(), budget_};
    arguments.resize(type->getNumParams());
    for (unsigned i = type->getNumParams(); i-- > kOwnParameters;) arguments[i] = pop(type->getParamType(i));
    Value* const result = out_.CreateCall(type, callee, arguments);
    const wabt::TypeVector& results = signature.result_types;
    if (results.size() == 1) return push(result);
    for (unsigned i = 0; i < results.size(); ++i)
      push(out_.CreateBitCast(out_.CreateExtractValue(result, i), out_.type_of(results[i])));
  }

  void write_indirect_call(const wabt::FuncSignature& signature) {
    llvm::Type* const word = out_.getInt32Ty();
    llvm::Type* const entry = llvm::StructType::get(word, word);
    auto* const table = llvm::cast<llvm::GlobalVariable>(function_.getParent()->getOrInsertGlobal(
        symbol_name(table_symbol(module_)), llvm::ArrayType::get(entry, 0)));
    table->setDSOLocal(true);
    Value* const index = pop_word();
    const auto field = [&](unsigned number) {
      return out_.CreateLoad(
          word,
          out_.CreateGEP(entry, table, {out_.CreateZExt(index, out_.getInt64Ty()), out_.getInt32(number)}));
    };
    out_.trap_if(out_.CreateICmpUGE(index, out_.getInt32(module_.table().size())), Trap::kIndirectCall);
    out_.trap_if(out_.CreateICmpNE(field(0), out_.getInt32(module_.signature(signature))),
                 Trap::kIndirectCall);
    write_call(signature, out_.CreateIntToPtr(field(1), out_.getPtrTy()));
  }

  void write_global_get(uint32_t index) {
    const wabt::Global& global = *module_.tree().globals.at(index);
    llvm::Type* const type = out_.type_of(global.type);
    push(global.mutable_ ? out_.CreateLoad(type, out_.global(index))
                         : out_.constant(type, module_.first_globals()[index]));
  }

  void write_global_set(uint32_t index) {
    Value* const value = pop(module_.tree().globals.at(index)->type);
    if (const auto& stack = module_.own_stack(); stack && stack->global == index)
      out_.trap_if(out_.CreateICmpULT(value, out_.getInt32(stack->floor)), Trap::kOwnStack);
    out_.CreateStore(value, out_.global(index));
  }

  Value* pop_address(uint64_t offset) {
    require_valid(offset <= UINT32_MAX);
    return out_.in_memory(pop_word(), offset);
  }
  llvm::Type* stored_type(wabt::Opcode opcode, llvm::Type* type) {
    return type->isIntegerTy() ? out_.getIntNTy(8 * opcode.GetMemorySize()) : type;
  }

  void write_load(const wabt::LoadExpr& load) {
    llvm::Type* const type = out_.type_of(load.opcode.GetResultType());
    Value* const value =
        out_.CreateAlignedLoad(stored_type(load.opcode, type), pop_address(load.offset), llvm::Align(1),
                               /*isVolatile=*/true);
    const bool is_signed = std::string_view(load.opcode.GetName()).ends_with("_s");
    push(type->isIntegerTy() ? out_.CreateIntCast(value, type, is_signed) : value);
  }

  void write_store(const wabt::StoreExpr& store) {
    Value* value = pop(store.opcode.GetParamType2());
    value = out_.CreateTrunc(value, stored_type(store.opcode, value->getType()));
    out_.CreateAlignedStore(value, pop_address(store.offset), llvm::Align(1), /*isVolatile=*/true);
  }

  void write_bulk(Request request) {
    Value* const bytes = pop_word();
    Value* const source = pop_word();
    Value* const target = pop_word();
    Value* const count = out_.CreateZExt(bytes, out_.getInt64Ty());
    const auto checked = [&](Value* address) {
      Value* const end = out_.CreateAdd(out_.CreateZExt(address, out_.getInt64Ty()), count);
      out_.trap_if(out_.CreateICmpUGT(end, out_.memory_bytes()), Trap::kAccess);
      return out_.in_memory(address);
    };
    const bool copies = request == Request::kCopy;
    const std::array<Value*, 3> arguments{checked(target), copies ? checked(source) : source, count};
    llvm::BasicBlock* const in_parts =
        out_.branch_off(out_.CreateICmpUGT(bytes, out_.getInt32(kernel::kPartBytes)));
    llvm::BasicBlock* const next = out_.new_block();
    const size_t routine = copies ? offsetof(kernel::Context, move) : offsetof(kernel::Context, fill);
    llvm::Type* const pointer = out_.getPtrTy();
    out_.CreateCall(
        llvm::FunctionType::get(pointer, {pointer, arguments[1]->getType(), count->getType()}, false),
        out_.CreateLoad(pointer, out_.in_context(routine)), arguments);
    out_.CreateBr(next);
    out_.SetInsertPoint(in_parts);
    out_.request(request, std::array{target, source, bytes});
    out_.CreateBr(next);
    out_.SetInsertPoint(next);
  }

  void write_select() {
    Value* const condition = pop_condition();
    Value* const no = pop();
    push(out_.CreateSelect(condition, pop(no->getType()), no));
  }

  void write_on_one(wabt::Opcode opcode) { push(write_unary(out_, opcode, pop(opcode.GetParamType1()))); }
  void write_on_two(wabt::Opcode opcode) {
    Value* const second = pop(opcode.GetParamType2());
    push(write_binary(out_, opcode, pop(opcode.GetParamType1()), second));
  }

  void set_local(const wabt::Var& local) {
    llvm::AllocaInst* const variable = locals_.at(local.index());
    out_.CreateStore(pop(variable->getAllocatedType()), variable);
  }

  // Returns whether the next instruction can be reached.
  bool write(const wabt::Expr& code) {
    switch (code.type()) {
      case ExprType::Unreachable:
        out_.CreateBr(out_.trap(Trap::kUnreachable));
        return false;
      case ExprType::Return:
        out_.CreateBr(prepare_branch(*labels_.front()));
        return false;
      case ExprType::Br:
        out_.CreateBr(prepare_branch(cast<wabt::BrExpr>(&code)->var));
        return false;
      case ExprType::BrTable:
        write_switch(*cast<wabt::BrTableExpr>(&code));
        return false;
      default:
        write_plain(code);
        return true;
    }
  }

  void write_plain(const wabt::Expr& code) {
    switch (code.type()) {
      case ExprType::Nop:
        return;
      case ExprType::Drop:
        return static_cast<void>(pop());
      case ExprType::Select:
        return write_select();
      case ExprType::Block:
        return write_block(cast<wabt::BlockExpr>(&code)->block);
      case ExprType::Loop:
        return write_loop(cast<wabt::LoopExpr>(&code)->block);
      case ExprType::If:
        return write_if(*cast<wabt::IfExpr>(&code));
      case ExprType::BrIf:
        return write_branch_if(cast<wabt::BrIfExpr>(&code)->var);
      case ExprType::Call: {
        const uint32_t callee = cast<wabt::CallExpr>(&code)->var.index();
        return write_call(module_.tree().funcs.at(callee)->decl.sig,
                          declare(*function_.getParent(), module_, callee));
      }
      case ExprType::CallIndirect:
        return write_indirect_call(cast<wabt::CallIndirectExpr>(&code)->decl.sig);
      case ExprType::Const: {
        const wabt::Const& constant = cast<wabt::ConstExpr>(&code)->const_;
        return push(out_.constant(out_.type_of(constant.type()), bits_of(constant)));
      }
      case ExprType::LocalGet:
        return push(load(locals_.at(cast<wabt::LocalGetExpr>(&code)->var.index())));
      case ExprType::LocalSet:
        return set_local(cast<wabt::LocalSetExpr>(&code)->var);
      case ExprType::LocalTee:
        set_local(cast<wabt::LocalTeeExpr>(&code)->var);
        return push(load(locals_.at(cast<wabt::LocalTeeExpr>(&code)->var.index())));
      case ExprType::GlobalGet:
        return write_global_get(cast<wabt::GlobalGetExpr>(&code)->var.index());
      case ExprType::GlobalSet:
        return write_global_set(cast<wabt::GlobalSetExpr>(&code)->var.index());
      case ExprType::Load:
        return write_load(*cast<wabt::LoadExpr>(&code));
      case ExprType::Store:
        return write_store(*cast<wabt::StoreExpr>(&code));
      case ExprType::MemorySize:
        return push(out_.CreateTrunc(out_.CreateUDiv(out_.memory_bytes(), out_.getInt64(kernel::kPageBytes)),
                                     out_.getInt32Ty()));
      case ExprType::MemoryGrow:
        return push(
            out_.CreateTrunc(out_.request(Request::kGrow, std::array{pop_word()}), out_.getInt32Ty()));
      case ExprType::MemoryCopy:
        return write_bulk(Request::kCopy);
      case ExprType::MemoryFill:
        return write_bulk(Request::kFill);
      case ExprType::Unary:
        return write_on_one(cast<wabt::UnaryExpr>(&code)->opcode);
      case ExprType::Convert:
        return write_on_one(cast<wabt::ConvertExpr>(&code)->opcode);
      case ExprType::Binary:
        return write_on_two(cast<wabt::BinaryExpr>(&code)->opcode);
      case ExprType::Compare:
        return write_on_two(cast<wabt::CompareExpr>(&code)->opcode);
      default:
        refuse_need(fmt::format("the instruction {}", wabt::GetExprTypeName(code)));
    }
  }

  const Module& module_;
  llvm::Function& function_;
  Writer out_;
  std::vector<llvm::AllocaInst*> locals_;
  std::vector<Value*> stack_;
  std::vector<const Label*> labels_;
  llvm::Instruction* budget_ = nullptr;  // What is left for the functions that it calls.
  size_t most_operands_ = 0;
  bool makes_calls_ = false;
};

}  // namespace

void translate(const Module& module, uint32_t symbol, llvm::Module& into, size_t number,
               uint64_t frame_bytes) {
  const wabt::Func* const source = symbol == entry_symbol(module) ? nullptr : module.tree().funcs.at(symbol);
  llvm::Function& function = *llvm::Function::Create(
      function_type(into.getContext(), source == nullptr ? wabt::FuncSignature() : source->decl.sig),
      llvm::GlobalValue::ExternalLinkage, fmt::format("{}{}", codegen::kProcedureLetter, number), into);
  function.setDoesNotThrow();
  function.addFnAttr("no-builtins");
  // Stores of constants would be merged into ones that need more alignment than a procedure has.
  function.addFnAttr(llvm::Attribute::NoImplicitFloat);
  function.addFnAttr("prefer-vector-width", "128");
  function.addFnAttr("probe-stack", "inline-asm");  // So that no frame can pass over the guard.
  if (source == nullptr) return write_entry(module, function);
  if (symbol < module.imports().size()) return write_import(module.imports()[symbol], function);
  Translator(module, function).write_function(*source, frame_bytes);
}

}  // namespace lazuli::wasm
