#include "wasm/module.h"

#include <absl/strings/escaping.h>
#include <wabt/binary-reader-ir.h>
#include <wabt/binary-reader.h>
#include <wabt/cast.h>
#include <wabt/validator.h>

#include <algorithm>

#include "base/error.h"
#include "kernel/abi.h"
#include "kernel/wasi.h"

namespace lazuli::wasm {
namespace {

// As in browsers.
constexpr size_t kMostLocals = 50'000;
constexpr size_t kMostParameters = 1000;
constexpr size_t kMostTableSlots = 1'000'000;
constexpr size_t kMostQuotedBytes = 200;

std::string quoted(const std::string& text) { return absl::CHexEscape(text.substr(0, kMostQuotedBytes)); }

// Gives the first complaint.
std::optional<std::string> read(std::string_view bytes, const wabt::Features& features, wabt::Module& tree) {
  wabt::Errors errors;
  const wabt::ReadBinaryOptions options(features, nullptr, /*read_debug_names=*/true,
                                        /*stop_on_first_error=*/true, /*fail_on_custom_section_error=*/false);
  if (wabt::Succeeded(wabt::ReadBinaryIr("", bytes.data(), bytes.size(), options, &errors, &tree)) &&
      wabt::Succeeded(wabt::ValidateModule(&tree, &errors, wabt::ValidateOptions(features))))
    return std::nullopt;
  const auto first = std::ranges::find(errors, wabt::ErrorLevel::Error, &wabt::Error::error_level);
  if (first == errors.end()) return "it cannot be read";
  return fmt::format("{}, at byte {}", quoted(first->message), first->loc.offset);
}

void read_or_refuse(std::string_view bytes, wabt::Module& tree) {
  using wabt::Features;
  if (!bytes.starts_with(std::string_view("\0asm", 4)))
    throw Error("is not a WebAssembly module: compile it with --target=wasm32-wasi");
  Features features;
  features.disable_simd();
  const std::optional<std::string> complaint = read(bytes, features, tree);
  if (!complaint) return;
  const std::initializer_list<std::pair<void (Features::*)(), const char*>> others{
      {&Features::enable_simd, "SIMD"},
      {&Features::enable_threads, "threads"},
      {&Features::enable_exceptions, "exceptions"},
      {&Features::enable_tail_call, "tail calls"},
      {&Features::enable_memory64, "a 64-bit memory"},
      {&Features::enable_multi_memory, "several memories"},
      {&Features::enable_extended_const, "extended constant expressions"}};
  for (const auto& [enable, what] : others) {
    (features.*enable)();
    if (wabt::Module other; !read(bytes, features, other)) refuse_need(what);
  }
  throw Error("is not valid WebAssembly: {}", *complaint);
}

char letter_of(wabt::Type type) {
  switch (type) {
    case wabt::Type::I32:
      return 'i';
    case wabt::Type::I64:
      return 'I';
    case wabt::Type::F32:
      return 'f';
    case wabt::Type::F64:
      return 'F';
    default:
      refuse_need(fmt::format("values of type {}", type.GetName()));
  }
}

std::string letters_of(const wabt::FuncSignature& type) {
  std::string letters;
  for (const wabt::Type parameter : type.param_types) letters += letter_of(parameter);
  letters += ':';
  for (const wabt::Type result : type.result_types) letters += letter_of(result);
  return letters;
}

uint64_t constant_in(const wabt::ExprList& code) {
  if (code.size() != 1 || code.front().type() != wabt::ExprType::Const)
    refuse_need("a first value that is no number");
  return bits_of(wabt::cast<wabt::ConstExpr>(&code.front())->const_);
}

void require_at_most(size_t count, size_t limit, std::string_view what) {
  if (count > limit) throw Error("is too large: it has {} {}, and the limit is {}", count, what, limit);
}

}  // namespace

void refuse_need(std::string_view what) { throw Error("needs {}, which a kernel is not offered", what); }

uint64_t bits_of(const wabt::Const& constant) {
  const char letter = letter_of(constant.type());
  return letter == 'i' || letter == 'f' ? constant.u32() : constant.u64();
}

Module::Module(std::string_view bytes) {
  read_or_refuse(bytes, tree_);
  read_types();
  read_imports();
  read_starts();
  read_globals();
  read_table();
  read_memory();
}

uint32_t Module::signature(const wabt::FuncSignature& type) const { return signatures_.at(letters_of(type)); }

void Module::read_types() {
  for (const wabt::TypeEntry* entry : tree_.types) {
    const wabt::FuncSignature& type = wabt::cast<wabt::FuncType>(entry)->sig;
    require_at_most(type.GetNumParams(), kMostParameters, "parameters in one function");
    require_at_most(type.GetNumResults(), kMostParameters, "results in one function");
    signatures_.emplace(letters_of(type), signatures_.size() + 1);
  }
  for (const wabt::Func* function : tree_.funcs)
    require_at_most(function->GetNumLocals(), kMostLocals, "locals in one function");
}

void Module::read_imports() {
  for (const wabt::Import* import : tree_.imports) {
    const std::string name = fmt::format("{}.{}", quoted(import->module_name), quoted(import->field_name));
    const auto* const offer = std::ranges::find(kernel::kImports, import->field_name, &kernel::Import::name);
    if (import->kind() != wabt::ExternalKind::Func || import->module_name != kernel::kWasiModule ||
        offer == kernel::kImports.end())
      refuse_need(fmt::format("the import {}", name));
    if (letters_of(wabt::cast<wabt::FuncImport>(import)->func.decl.sig) !=
        fmt::format("{}:{}", offer->parameters, offer->service == kernel::Service::kExit ? "" : "i"))
      throw Error("imports {} with a type that WASI does not give it", name);
    imports_.push_back(offer - kernel::kImports.begin());
  }
}

void Module::read_starts() {
  for (const wabt::Var* start : tree_.starts) starts_.push_back(start->index());
  const wabt::Export* main = tree_.GetExport("_start");
  if (main == nullptr || main->kind != wabt::ExternalKind::Func ||
      letters_of(tree_.funcs.at(main->var.index())->decl.sig) != ":")
    throw Error(
        "exports no function _start that takes and gives nothing: it must be a program with a `main`");
  starts_.push_back(main->var.index());
}

void Module::read_globals() {
  require_at_most(tree_.globals.size(), kernel::kMostGlobals, "globals");
  for (const wabt::Global* global : tree_.globals) first_globals_.push_back(constant_in(global->init_expr));
}

void Module::read_table() {
  if (tree_.tables.empty()) return;
  if (tree_.tables.size() > 1) refuse_need("several tables");
  require_at_most(tree_.tables[0]->elem_limits.initial, kMostTableSlots, "places in its table");
  table_.resize(tree_.tables[0]->elem_limits.initial);
  for (const wabt::ElemSegment* segment : tree_.elem_segments) {
    if (segment->kind != wabt::SegmentKind::Active) continue;
    uint64_t place = static_cast<uint32_t>(constant_in(segment->offset));
    if (place + segment->elem_exprs.size() > table_.size()) throw Error("puts functions outside its table");
    for (const wabt::ExprList& element : segment->elem_exprs) {
      Slot& slot = table_[place++] = {};
      if (element.empty() || element.front().type() != wabt::ExprType::RefFunc) continue;
      slot.function = wabt::cast<wabt::RefFuncExpr>(&element.front())->var.index();
      slot.signature = signature(tree_.funcs.at(slot.function)->decl.sig);
    }
  }
}

void Module::read_memory() {
  if (tree_.memories.empty()) return;
  pages_ = tree_.memories[0]->page_limits;
  require_at_most(pages_.initial, kernel::kMostPages, "pages of memory");
  uint64_t data_end = 0;
  for (const wabt::DataSegment* segment : tree_.data_segments) {
    if (segment->kind != wabt::SegmentKind::Active) continue;
    const Data& data =
        data_.emplace_back(Data{static_cast<uint32_t>(constant_in(segment->offset)),
                                {reinterpret_cast<const char*>(segment->data.data()), segment->data.size()}});
    data_end = std::max<uint64_t>(data_end, data.address + data.bytes.size());
  }
  if (data_end > pages_.initial * kernel::kPageBytes) throw Error("puts data outside its memory");
  for (uint32_t index = 0; index < tree_.globals.size(); ++index) {
    const wabt::Global& global = *tree_.globals[index];
    if (global.name == "$__stack_pointer" && global.type == wabt::Type::I32 &&
        first_globals_[index] > data_end)
      own_stack_ = OwnStack{index, static_cast<uint32_t>(data_end)};
  }
}

}  // namespace lazuli::wasm
