#include "wasm/compile.h"

#include <absl/strings/escaping.h>
#include <llvm/Analysis/TargetTransformInfo.h>
#include <llvm/IR/DiagnosticHandler.h>
#include <llvm/IR/DiagnosticInfo.h>
#include <llvm/IR/LegacyPassManager.h>
#include <llvm/IR/Module.h>
#include <llvm/Support/Threading.h>
#include <llvm/Target/TargetMachine.h>
#include <llvm/Transforms/InstCombine/InstCombine.h>
#include <llvm/Transforms/Scalar.h>
#include <llvm/Transforms/Utils.h>

#include <atomic>
#include <cstring>
#include <future>
#include <numeric>

#include "base/deep_stack.h"
#include "base/error.h"
#include "codegen/object_file.h"
#include "codegen/target.h"
#include "kernel/abi.h"
#include "wasm/numbers.h"
#include "wasm/translate.h"

namespace lazuli::wasm {
namespace {

using codegen::Fixup;
using codegen::MachineCode;

constexpr size_t kMaxThreads = 16;
constexpr size_t kBatchBytes = 8192;  // Of WebAssembly.

using Batch = std::vector<uint32_t>;

// Largest first, so that the threads finish together.
std::vector<Batch> make_batches(const Module& module) {
  const auto& functions = module.tree().funcs;
  const auto bytes_of = [&](uint32_t symbol) -> size_t {
    if (symbol == entry_symbol(module) || functions[symbol]->exprs.empty()) return 1;
    const wabt::ExprList& code = functions[symbol]->exprs;
    const bool is_last = symbol + 1 == functions.size() || functions[symbol + 1]->exprs.empty();
    return (is_last ? code.back() : functions[symbol + 1]->exprs.front()).loc.offset -
           code.front().loc.offset + 1;
  };
  Batch symbols(entry_symbol(module) + 1);
  std::iota(symbols.begin(), symbols.end(), 0);
  std::ranges::stable_sort(symbols, std::greater{}, bytes_of);
  std::vector<Batch> batches;
  size_t bytes = kBatchBytes;
  for (const uint32_t symbol : symbols) {
    if (bytes >= kBatchBytes) {
      batches.emplace_back();
      bytes = 0;
    }
    batches.back().push_back(symbol);
    bytes += bytes_of(symbol);
  }
  return batches;
}

// The module's compiler has optimised it, so these passes only undo what the translation has added.
void tidy(llvm::Module& code, llvm::TargetMachine& machine) {
  llvm::legacy::PassManager first;
  first.add(llvm::createPromoteMemoryToRegisterPass());
  first.run(code);
  for (llvm::Function& function : code) drop_unseen_canons(function);
  llvm::legacy::PassManager passes;
  passes.add(llvm::createTargetTransformInfoWrapperPass(machine.getTargetIRAnalysis()));
  passes.add(llvm::createEarlyCSEPass());
  passes.add(llvm::createInstructionCombiningPass());
  passes.add(llvm::createCFGSimplificationPass());
  passes.run(code);
}

// Takes LLVM's reports of frames that are larger than their functions' costs cover.
struct LargeFrames : llvm::DiagnosticHandler {
  explicit LargeFrames(std::vector<uint64_t>& by_number) : bytes(by_number) {}

  bool handleDiagnostics(const llvm::DiagnosticInfo& report) override {
    const auto* const frame = llvm::dyn_cast<llvm::DiagnosticInfoStackSize>(&report);
    if (frame == nullptr) return false;
    bytes.at(std::stoul(frame->getFunction().getName().drop_front().str())) = frame->getStackSize();
    return true;
  }

  std::vector<uint64_t>& bytes;
};

// Gives an object file. It is fit to run only if `frame_bytes` stays as it is.
std::string write_batch(const Module& module, const Batch& batch, llvm::TargetMachine& machine,
                        std::vector<uint64_t>& frame_bytes) {
  llvm::LLVMContext context;
  context.setDiscardValueNames(true);
  context.setDiagnosticHandler(std::make_unique<LargeFrames>(frame_bytes));
  llvm::Module code("kernel", context);
  code.setTargetTriple(machine.getTargetTriple().str());
  code.setDataLayout(machine.createDataLayout());
  for (size_t i = 0; i < batch.size(); ++i) translate(module, batch[i], code, i, frame_bytes[i]);
  codegen::verify(code);
  tidy(code, machine);
  return codegen::write_code(machine, code, /*as_text=*/false);
}

// LLVM may keep more values in a frame than the module names. That function is compiled again at a higher
// cost.
std::vector<MachineCode> compile_batch(const Module& module, const Batch& batch,
                                       llvm::TargetMachine& machine) {
  std::vector<uint64_t> frame_bytes(batch.size());
  while (true) {
    const std::vector<uint64_t> covered = frame_bytes;
    const std::string object = write_batch(module, batch, machine, frame_bytes);
    // They have no frames for the collector.
    if (frame_bytes == covered)
      return codegen::read_object_file(object, std::vector<const codegen::Procedure*>(batch.size()));
  }
}

// By symbol. Of several refusals, it gives that of the first batch.
std::vector<MachineCode> compile_functions(const Module& module, size_t threads) {
  const std::vector<Batch> batches = make_batches(module);
  std::vector<MachineCode> compiled(entry_symbol(module) + 1);
  std::vector<std::exception_ptr> refusals(batches.size());
  std::atomic<size_t> next = 0;
  const auto work = [&] {
    const std::unique_ptr<llvm::TargetMachine> machine = codegen::make_target_machine();
    for (size_t i = next++; i < batches.size(); i = next++) {
      try {
        std::vector<MachineCode> codes = compile_batch(module, batches[i], *machine);
        for (size_t k = 0; k < codes.size(); ++k) compiled[batches[i][k]] = std::move(codes[k]);
      } catch (const Error&) {
        refusals[i] = std::current_exception();
        next = batches.size();
      }
    }
  };
  if (threads == 0)
    threads = std::min<size_t>(llvm::hardware_concurrency().compute_thread_count(), kMaxThreads);
  std::vector<std::future<void>> workers(std::min(threads, batches.size()));
  for (std::future<void>& worker : workers)
    worker = std::async(std::launch::async, [&] { run_on_deep_stack(work); });
  for (std::future<void>& worker : workers) worker.get();
  for (const std::exception_ptr& refusal : refusals) {
    if (refusal) std::rethrow_exception(refusal);
  }
  return compiled;
}

// The image holds the head, the segments, the functions, the table and the data.
class Linker {
 public:
  code::Block link(const Module& module, const std::vector<MachineCode>& functions) {
    append(std::string(sizeof(kernel::Head) + module.data().size() * sizeof(kernel::Segment), '\0'));
    for (const MachineCode& function : functions) offsets_.push_back(append(function.bytes));
    offsets_.push_back(append(std::string(module.table().size() * sizeof(TableEntry), '\0')));
    for (uint32_t symbol = 0; symbol < functions.size(); ++symbol) {
      for (const Fixup& fixup : functions[symbol].fixups)
        refer(offsets_[symbol] + fixup.offset, fixup.form,
              fixup.target == Fixup::Target::Self ? symbol : fixup.index);
    }
    uint32_t offset = offsets_[table_symbol(module)];
    for (const Module::Slot& slot : module.table()) {
      put(offset, TableEntry{slot.signature});
      if (slot.signature != 0)
        refer(offset + offsetof(TableEntry, address), Fixup::Form::Absolute32, slot.function);
      offset += sizeof(TableEntry);
    }
    offset = sizeof(kernel::Head);
    for (const Module::Data& data : module.data()) {
      put(offset,
          kernel::Segment{data.address, append(data.bytes), static_cast<uint32_t>(data.bytes.size())});
      offset += sizeof(kernel::Segment);
    }
    const wabt::Limits& pages = module.pages();
    put(0, kernel::Head{offsets_[entry_symbol(module)], static_cast<uint32_t>(pages.initial),
                        pages.has_max ? static_cast<uint32_t>(pages.max) : kernel::Head::kNoMaximum,
                        static_cast<uint32_t>(module.data().size())});
    return std::move(block_);
  }

 private:
  uint32_t append(std::string_view bytes) {
    const size_t offset = llvm::alignTo(block_.image.size(), codegen::kProcedureAlignment);
    block_.image.resize(offset, code::kTrapInstruction);
    block_.image += bytes;
    return offset;
  }

  template <typename T>
  void put(uint32_t offset, const T& value) {
    std::memcpy(&block_.image[offset], &value, sizeof value);
  }

  void refer(uint32_t offset, Fixup::Form form, uint32_t symbol) {
    using Type = code::Relocation::Type;
    const size_t width = form == Fixup::Form::Absolute64 ? 8 : 4;
    uint64_t value = 0;
    std::memcpy(&value, &block_.image[offset], width);
    value += uint64_t{offsets_.at(symbol)} - (form == Fixup::Form::Relative32 ? offset : 0);
    std::memcpy(&block_.image[offset], &value, width);
    if (form != Fixup::Form::Relative32)
      block_.relocations.push_back({offset, width == 8 ? Type::Address64 : Type::Address32});
  }

  code::Block block_;
  std::vector<uint32_t> offsets_;  // By symbol.
};

std::string make_block(const std::string& name, std::string_view bytes, size_t threads) {
  const Module module(bytes);
  code::Block block = Linker().link(module, compile_functions(module, threads));
  block.kernel_name = name;
  std::string serialised = block.serialise();
  if (serialised.size() > code::kMaxBlockBytes)
    throw Error("is too large: its machine code is over {} MiB", code::kMaxBlockBytes >> 20);
  return serialised;
}

}  // namespace

code::NamedBlock compile(const std::string& name, std::string_view module, size_t threads,
                         const codegen::Cache& cache) {
  if (name.empty()) throw Error("a kernel has no name");
  const Hash key = Hash::of(Hash::of(module).hex() + name);
  std::optional<std::string> bytes = cache.find(key);
  if (!bytes) {
    try {
      run_on_deep_stack([&] { bytes = make_block(name, module, threads); });
    } catch (const Error& error) {
      throw Error("kernel {} {}", absl::Utf8SafeCHexEscape(name), error.what());
    }
    cache.store(key, bytes.value());
  }
  return {Hash::of(*bytes), std::move(*bytes)};
}

}  // namespace lazuli::wasm
