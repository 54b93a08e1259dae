// The state that the files emit_*.cc share.
//
// Values are plain 64-bit integers, which LLVM cannot tell from any others. A call that may collect is a
// statepoint: it takes the roots and gives each a new name, so no address is used across it.
#pragma once

#include <llvm/ADT/STLFunctionalExtras.h>
#include <llvm/IR/IRBuilder.h>

#include <span>
#include <vector>

#include "codegen/flat.h"

namespace lazuli::codegen {

class Emitter {
 public:
  Emitter(llvm::Module& module, const Procedure& procedure, size_t number);
  void run();

 private:
  using Word = llvm::Value*;
  using Words = llvm::SmallVector<Word, 10>;

  // How often a side path is taken, against 1,000 times that it is not.
  enum Odds : uint16_t {
    kRarely = 1,
    kSometimes = 100,
    kOften = 1000,
    kMostly = 10000,
    kAlways = UINT16_MAX
  };

  struct NodeStart {
    llvm::BasicBlock* block = nullptr;
    std::vector<llvm::PHINode*> phis;  // For hp, then for each live local.
  };

  // emit_control.cc
  void start_node(Label label);
  llvm::BasicBlock* edge_to(Label label);
  void emit(const Instruction& instruction);
  void emit_switch(const Instruction& instruction);
  void allocate(const Instruction& instruction);
  void box(const Instruction& instruction);
  void unbox(const Instruction& instruction);
  // Runs `body` if the condition holds. It may change hp, and the instruction's results and roots.
  void side_path(Word condition, Odds odds, const Instruction& instruction, llvm::function_ref<void()> body);
  // Runs `body`, which leaves the procedure, if the condition holds.
  void side_exit(Word condition, Odds odds, llvm::function_ref<void()> body);
  std::pair<llvm::BasicBlock*, llvm::BasicBlock*> fork(Word condition, Odds odds);
  Word get(const Atom& atom);
  Words get_all(std::span<const Atom> atoms);
  Word get_double(const Atom& atom) { return ir_.CreateBitCast(get(atom), ir_.getDoubleTy()); }
  void set(Local local, Word value) { values_[local] = ir_.CreateBitCast(value, type_of(local)); }
  llvm::Type* type_of(Local local);
  llvm::Constant* global(const Atom& symbol);
  Word number(uint64_t bits) { return ir_.getInt64(bits); }
  Word address(Word base, int64_t offset);
  Word load(Word base, int64_t offset, unsigned bits = 64);
  void store(Word base, int64_t offset, Word value) { ir_.CreateStore(value, address(base, offset)); }
  // Keeps its order with other such loads.
  Word load_in_order(Word base, int64_t offset, unsigned bits = 64);
  Word register_address(size_t offset);
  Word load_register(size_t offset) { return ir_.CreateLoad(ir_.getInt64Ty(), register_address(offset)); }
  void store_register(size_t offset, Word value) { ir_.CreateStore(value, register_address(offset)); }
  Word take_heap(Word bytes) { return std::exchange(hp_, ir_.CreateAdd(hp_, bytes)); }
  Word has_no_bits(Word value, uint64_t mask) { return ir_.CreateIsNull(ir_.CreateAnd(value, mask)); }
  Word is_young(Word value);
  Word is_near(Word value);
  Word is_past_limit();

  // emit_calls.cc
  void receive_arguments();
  Word callee(const Atom& code);
  Words with_spill(Words words, size_t in_registers);
  void call(Word code, const Words& args, const Instruction& instruction, std::span<const Local> results);
  void tail_call(Word code, const Words& args);
  void give(const Words& results);
  void emit_return(const Instruction& instruction);
  void enter(const Instruction& instruction);
  void claim(const Instruction& instruction);
  void update(const Instruction& instruction);
  void shorten(const Instruction& instruction);
  void evaluate(const Instruction& instruction, Odds odds);
  void evaluate_word(const Instruction& instruction);
  void constant(const Instruction& instruction);
  void find_code(const Instruction& instruction);
  Word is_indirection(Word object) {
    return ir_.CreateICmpEQ(load_in_order(object, 0, 32), number(abi::kIndirection.low()));
  }
  Word code_of(Word thunk) { return address(load(thunk, 0, 32), 0); }

  // emit_primitives.cc
  void primitive(const Instruction& instruction);
  Word word_primitive(Primitive primitive, Word a, Word b);
  Word double_primitive(const Instruction& instruction);
  Word object_primitive(const Instruction& instruction);
  Word element_of(Word array, Word index) { return ir_.CreateAdd(array, ir_.CreateShl(index, 3)); }
  Word index_array(const Instruction& instruction, Word element);
  Word bytes_primitive(const Instruction& instruction, const Words& args);
  Word byte_count(Word bytes);
  void move_bytes(const Words& args);
  Word cell_primitive(const Instruction& instruction, const Words& args);
  Word new_sequence(Kind kind, Word length, llvm::function_ref<Word(Word word_index)> element);
  void write_pointer(const Instruction& instruction, Word object, Word slot, Word value);
  Word constructor_index(const Instruction& instruction);
  void push_log(size_t register_offset, const Words& items);

  // emit_lanes.cc
  llvm::Type* lanes_type(unsigned bits = 64);
  Word get_lanes(const Atom& atom);
  void spread(const Instruction& instruction);
  void lanewise(const Instruction& instruction);
  Word narrowed(Primitive primitive, Word a, Word b);
  void access_lanes(const Instruction& instruction);
  Word reduce(Primitive primitive, Word lanes);

  // emit_slots.cc. These pass over what has no slot.
  void make_slots();
  void read_slots(std::span<const Atom> atoms);
  void write_slots(std::span<const Local> locals);

  llvm::Module& module_;
  const Procedure& procedure_;
  llvm::IRBuilder<> ir_;
  // Every procedure has this one type, so that any can tail-call any other. Unused arguments are poison.
  llvm::FunctionType* type_;
  llvm::Function* function_;
  std::vector<NodeStart> starts_;
  std::vector<Word> values_;  // Of the locals.
  Word hp_ = nullptr;
  Word slots_ = nullptr;
};

}  // namespace lazuli::codegen
