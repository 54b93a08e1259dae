// Call by need over environments. It takes any valid Core, before or after the optimiser's passes.
#include "core/interpreter.h"

#include <absl/container/flat_hash_map.h>

#include <bit>
#include <memory_resource>
#include <span>

#include "base/deep_stack.h"
#include "core/constant_folding.h"
#include "core/terms.h"

namespace lazuli::core {
namespace {

struct GiveUp {};
struct Scope;

// A thunk, or a value of one of the kinds Word (for a Double's bits too), Bytes, Lam, Con, Array and Tuple.
struct Cell {
  enum class State : uint8_t { Value, Thunk, Entered };

  State state = State::Value;
  Kind kind = Kind::Word;
  const Expr* expr = nullptr;
  const Scope* scope = nullptr;
  uint64_t bits = 0;
  std::span<Cell*> parts;  // Fields, or the arguments that a function has so far.
};

struct Scope {
  const Var* var = nullptr;
  Cell* cell = nullptr;
  const Scope* outer = nullptr;
};

class Interpreter {
 public:
  Interpreter(Program& program, const std::vector<const Expr*>& definitions, Budget& budget)
      : program_(program), definitions_(definitions), budget_(budget) {}

  Expr* run(const Expr* expr) { return read_back(evaluate(expr, nullptr), Rep::Pointer); }

 private:
  // What is still to be evaluated, unless there is a result.
  struct Step {
    const Expr* expr = nullptr;
    const Scope* scope = nullptr;
    Cell* result = nullptr;
  };

  static void require(bool condition) {
    if (!condition) throw GiveUp{};
  }

  void spend(size_t steps) { require((budget_.steps -= static_cast<int64_t>(steps)) >= 0); }
  Cell* make(const Cell& cell) { return memory_.new_object<Cell>(cell); }
  Cell* word(uint64_t bits) { return make({.bits = bits}); }
  const Scope* bind(const Var* var, Cell* cell, const Scope* outer) {
    return memory_.new_object<Scope>(Scope{var, cell, outer});
  }

  std::span<Cell*> new_parts(size_t count) {
    spend(count / 4);
    return {memory_.allocate_object<Cell*>(count), count};
  }

  Cell* holding(Kind kind, std::span<Cell* const> first, std::span<Cell* const> rest = {}) {
    Cell* cell = make({.kind = kind, .parts = new_parts(first.size() + rest.size())});
    std::ranges::copy(rest, std::ranges::copy(first, cell->parts.begin()).out);
    return cell;
  }

  Cell* look_up(const Var* var, const Scope* scope) {
    if (var->is_global) {
      require(var->id < definitions_.size() && definitions_[var->id] != nullptr);
      Cell*& cell = globals_[var];
      if (cell == nullptr) cell = make({.state = Cell::State::Thunk, .expr = definitions_[var->id]});
      return cell;
    }
    size_t distance = 0;
    for (; scope != nullptr && scope->var != var; ++distance) scope = scope->outer;
    require(scope != nullptr);
    spend(distance / 16);
    return scope->cell;
  }

  Cell* delay(const Expr* expr, const Scope* scope) {
    if (expr->kind == Kind::Var) return look_up(expr->var, scope);
    if (is_literal(expr)) return word(literal_bits(expr));
    return make({.state = Cell::State::Thunk, .expr = expr, .scope = scope});
  }

  std::span<Cell*> arguments(const Expr* expr, const Scope* scope) {
    const std::span<Cell*> cells = new_parts(expr->args.size());
    for (size_t i = 0; i < cells.size(); ++i) cells[i] = delay(expr->args[i], scope);
    return cells;
  }

  Cell* force(Cell* cell) {
    if (cell->state == Cell::State::Value) return cell;
    require(std::exchange(cell->state, Cell::State::Entered) == Cell::State::Thunk);
    *cell = *evaluate(cell->expr, cell->scope);
    return cell;
  }

  Cell* evaluate(const Expr* expr, const Scope* scope) { return finish({expr, scope}); }

  Cell* finish(Step step) {
    require(!deep_stack_is_nearly_full());
    while (step.result == nullptr) step = reduce(step.expr, step.scope);
    return step.result;
  }

  Step reduce(const Expr* expr, const Scope* scope) {
    spend(1);
    switch (expr->kind) {
      case Kind::Var:
      case Kind::Word:
      case Kind::Double:
        return {.result = force(delay(expr, scope))};
      case Kind::App:
        return apply(evaluate(expr->body, scope), arguments(expr, scope));
      case Kind::Let:
        return {expr->body, bind(expr->bindings[0].var, delay(expr->bindings[0].value, scope), scope)};
      case Kind::LetRec:
        return {expr->body, bind_recursive(expr->bindings, scope)};
      case Kind::Case:
        return select(expr, evaluate(expr->body, scope), scope);
      case Kind::Prim:
        return {.result = primitive(expr->primitive, arguments(expr, scope))};
      default:
        return {.result = make(
                    {.kind = expr->kind, .expr = expr, .scope = scope, .parts = arguments(expr, scope)})};
    }
  }

  const Scope* bind_recursive(const std::vector<Binding>& bindings, const Scope* outer) {
    const Scope* inner = outer;
    for (const auto& [var, value] : bindings)
      inner = bind(var, make({.state = Cell::State::Thunk, .expr = value}), inner);
    for (const Scope* each = inner; each != outer; each = each->outer) each->cell->scope = inner;
    return inner;
  }

  Step apply(const Cell* function, std::span<Cell*> args) {
    require(function->kind == Kind::Lam);
    if (!function->parts.empty()) args = holding(Kind::Tuple, function->parts, args)->parts;
    const std::vector<Var*>& params = function->expr->params;
    if (args.size() < params.size())
      return {.result =
                  make({.kind = Kind::Lam, .expr = function->expr, .scope = function->scope, .parts = args})};
    Step body{function->expr->body, function->scope};
    for (size_t i = 0; i < params.size(); ++i) body.scope = bind(params[i], args[i], body.scope);
    return args.size() == params.size() ? body : apply(finish(body), args.subspan(params.size()));
  }

  Step select(const Expr* expr, Cell* value, const Scope* scope) {
    const auto alt = std::ranges::find_if(expr->alts, [&](const Alt& each) {
      if (each.kind == Alt::Kind::Word) return static_cast<uint64_t>(each.word) == value->bits;
      return each.kind != Alt::Kind::Con ||
             (value->kind == Kind::Con && value->expr->constructor == each.constructor);
    });
    require(alt != expr->alts.end() && alt->vars.size() <= value->parts.size());
    spend((alt - expr->alts.begin()) / 16);
    scope = bind(expr->var, value, scope);
    for (size_t i = 0; i < alt->vars.size(); ++i) scope = bind(alt->vars[i], value->parts[i], scope);
    return {alt->body, scope};
  }

  Cell* primitive(Primitive operation, std::span<Cell*> args) {
    if (operation == Primitive::BytesNew && args[0]->bits == 0) return evaluate(program_.bytes(""), nullptr);
    const std::string_view sorts = info(operation).arguments;
    if (sorts.find_first_of("pl") != std::string_view::npos) {
      if (sorts[0] == 'p') force(args[0]);
      return object_primitive(operation, args);
    }
    Operands operands{};
    std::ranges::transform(args, operands.begin(), &Cell::bits);
    const std::optional<uint64_t> result = compute(operation, operands);
    require(result.has_value());
    return word(result.value_or(0));
  }

  Cell* object_primitive(Primitive operation, std::span<Cell*> args) {
    const auto unevaluated = [&](Cell* cell) { return holding(Kind::Tuple, {&cell, 1}); };
    const auto element = [&]() -> Cell*& {
      require(args[1]->bits < args[0]->parts.size());
      return args[0]->parts[args[1]->bits];
    };
    switch (operation) {
      case Primitive::ArrayNew: {
        Cell* array = make({.kind = Kind::Array, .parts = new_parts(args[0]->bits)});
        std::ranges::fill(array->parts, args[1]);
        return array;
      }
      case Primitive::ArrayCopy:
        return holding(Kind::Array, args[0]->parts);
      case Primitive::ArrayWrite:
        element() = args[2];
        return args[0];
      case Primitive::ArrayRead:
      case Primitive::ArrayIndex:
        return unevaluated(element());
      case Primitive::ArrayLength:
        return word(args[0]->parts.size());
      case Primitive::BytesLength:
        return word(args[0]->expr->bytes.size());
      case Primitive::BytesIndex:
        require(args[1]->bits < args[0]->expr->bytes.size());
        return word(static_cast<uint8_t>(args[0]->expr->bytes[args[1]->bits]));
      case Primitive::ConstructorIndex:
        return word(args[0]->expr->constructor->index);
      case Primitive::Lazy:
        return force(args[0]);
      case Primitive::ChooseIfLess:
        return unevaluated(args[compute(Primitive::Lt, {args[0]->bits, args[1]->bits}) == 1 ? 2 : 3]);
      default:
        throw GiveUp{};
    }
  }

  Expr* read_back(Cell* cell, Rep rep) {
    if (rep == Rep::Word) return program_.word(static_cast<int64_t>(cell->bits));
    if (rep == Rep::Double) return program_.real(std::bit_cast<double>(cell->bits));
    require(--budget_.nodes >= 0 && !deep_stack_is_nearly_full());
    if (force(cell)->kind == Kind::Bytes) {
      require((budget_.nodes -= static_cast<int64_t>(cell->expr->bytes.size() / sizeof(uint64_t))) >= 0);
      return program_.bytes(cell->expr->bytes);
    }
    require(cell->kind == Kind::Con || cell->kind == Kind::Array);
    const Constructor* constructor = cell->kind == Kind::Con ? cell->expr->constructor : nullptr;
    std::vector<Expr*> fields;
    for (Cell* part : cell->parts)
      fields.push_back(
          read_back(part, constructor != nullptr ? constructor->fields[fields.size()].rep : Rep::Pointer));
    return program_.add({.kind = cell->kind, .constructor = constructor, .args = std::move(fields)});
  }

  Program& program_;
  const std::vector<const Expr*>& definitions_;
  Budget& budget_;
  std::pmr::monotonic_buffer_resource arena_;
  std::pmr::polymorphic_allocator<> memory_{&arena_};
  absl::flat_hash_map<const Var*, Cell*> globals_;
};

}  // namespace

Expr* evaluate_fully(Program& program, const std::vector<const Expr*>& definitions, const Expr* expr,
                     Budget& budget) {
  try {
    return Interpreter(program, definitions, budget).run(expr);
  } catch (const GiveUp&) {
    return nullptr;
  }
}

}  // namespace lazuli::core
