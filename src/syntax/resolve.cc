#include "syntax/resolve.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>
#include <utility>

#include "syntax/define.h"
#include "syntax/expand.h"
#include "syntax/fixity.h"

namespace lazuli::syntax {

namespace {

using Kind = Expr::Kind;

bool can_fail(const Pattern& pattern) {
  if (pattern.kind == Kind::Char || pattern.kind == Kind::Equal) return true;
  if (pattern.kind == Kind::View) return can_fail(*pattern.items[1]);
  if (pattern.kind == Kind::Con && pattern.entity->parent->members.size() > 1) return true;
  return pattern.kind != Kind::Lazy &&
         std::ranges::any_of(pattern.items, [](const Pattern* part) { return can_fail(*part); });
}

// The local variables in scope. A frame is the variables of one block or one clause.
class Locals {
 public:
  struct Local {
    Entity* entity = nullptr;
    size_t frame = 0;
    size_t hides = 0;  // Where `hidden_` has what the name meant before.
  };

  [[nodiscard]] size_t depth() const { return frames_.size(); }
  void open_frame() { frames_.push_back({.first_hidden = hidden_.size()}); }
  void close_frames(size_t depth) {
    if (depth == frames_.size()) return;
    for (; hidden_.size() > frames_[depth].first_hidden; hidden_.pop_back()) {
      visible_[hidden_.back().first] = hidden_.back().second;
    }
    frames_.resize(depth);
  }

  void add(Entity* entity) {
    Local& local = visible_[entity->name];
    if (local.entity != nullptr && local.frame == frames_.size() - 1) {
      fail(entity->position, "`{}` is bound twice in these patterns", entity->name);
    }
    hidden_.emplace_back(entity->name, std::exchange(local, {entity, frames_.size() - 1, hidden_.size()}));
  }

  // Uses of the innermost frame's variables are credited to this binding from now on.
  void set_user(Binding* binding) { frames_.back().user = binding; }

  [[nodiscard]] bool has(Name name) const {
    return visible_.contains(name) && visible_.at(name).entity != nullptr;
  }

  // As in GHC, a view in a block's pattern sees none of the block's names but those to its left.
  void enter_pattern() { frames_.back().to_the_left.emplace(); }
  void leave_pattern() { frames_.back().to_the_left.reset(); }
  void pass(const Entity* variable) {
    if (!frames_.empty() && frames_.back().to_the_left) frames_.back().to_the_left->insert(variable);
  }

  // A name that nothing else has may be seen by a view all the same.
  Entity* use(Name name, bool is_also_global = false) {
    const auto found = visible_.find(name);
    if (found == visible_.end() || found->second.entity == nullptr) return nullptr;
    Local local = found->second;
    while (local.entity != nullptr && is_out_of_view(local)) local = hidden_[local.hides].second;
    if (local.entity == nullptr && is_also_global) return nullptr;
    if (local.entity == nullptr) local = found->second;
    if (Binding* user = frames_[local.frame].user) user->uses.push_back(local.entity);
    return local.entity;
  }

 private:
  struct Frame {
    size_t first_hidden = 0;
    Binding* user = nullptr;
    std::optional<absl::flat_hash_set<const Entity*>> to_the_left;  // While one of its patterns is resolved.
  };

  [[nodiscard]] bool is_out_of_view(const Local& local) const {
    const auto& seen = frames_[local.frame].to_the_left;
    return seen && !seen->contains(local.entity);
  }

  absl::flat_hash_map<Name, Local> visible_;
  std::vector<std::pair<Name, Local>> hidden_;
  std::vector<Frame> frames_;
};

class Resolver {
 public:
  Resolver(const Module& module, const Scope& scope, ModuleSet& modules, Binding* top)
      : module_(module), scope_(scope), modules_(modules), top_(top) {}

  void binding(Binding& binding) {
    if (binding.pattern != nullptr) pattern(*binding.pattern);
    clauses(binding.clauses);
  }

  void expression(Expr& expr) {
    check_depth(expr.position);
    while (Expr* expanded = expand_expression(expr)) expr = std::move(*expanded);
    if (expr.kind == Kind::Var || expr.kind == Kind::Con) link(expr);
    if (expr.kind == Kind::Con && expr.entity->matcher != nullptr) expr.kind = Kind::Var;
    const size_t depth = locals_.depth();
    if (expr.declarations != nullptr) declarations(*expr.declarations);
    if (expr.joins_branches) expression(*expr.items.back());
    for (Expr* item : std::span(expr.items).first(expr.items.size() - (expr.joins_branches ? 1 : 0)))
      expression(*item);
    clauses(expr.clauses);
    locals_.close_frames(depth);
  }

 private:
  void link(Expr& name) {
    if (name.entity != nullptr) return;
    const bool is_missing = !name.name.qualifier && scope_.find(Namespace::Value, name.name).empty();
    if (!name.name.qualifier) name.entity = locals_.use(name.name.name, !is_missing);
    if (name.entity != nullptr) return;
    name.entity = scope_.resolve(Namespace::Value, name.name, name.position,
                                 is_missing ? modules_.exporter_of(name.name.name) : "");
    if (top_ != nullptr && top_->left_out == nullptr && name.entity->is_left_out()) top_->left_out = &name;
    note_use(name.entity);
    if (name.entity->matcher != nullptr) note_use(name.entity->matcher);
  }

  void note_use(Entity* global) {
    if (top_ != nullptr && global->module == &module_ && global->binding != nullptr)
      top_->uses.push_back(global);
  }

  // Opens a frame, which the caller closes.
  void declarations(const Declarations& block) {
    for (const Binding* member : block.bindings) {
      if (member->pattern != nullptr) expand_wildcards(*member->pattern);
    }
    locals_.open_frame();
    for (Entity* entity : define_locals(block, modules_.arena())) locals_.add(entity);
    for (Binding* member : block.bindings) {
      locals_.set_user(member);
      if (member->pattern != nullptr) {
        locals_.enter_pattern();
        pattern(*member->pattern);
        locals_.leave_pattern();
      }
      clauses(member->clauses);
    }
    locals_.set_user(nullptr);
  }

  void clauses(std::vector<Clause>& list) {
    for (Clause& clause : list) {
      const size_t depth = locals_.depth();
      locals_.open_frame();
      for (Pattern* argument : clause.patterns) pattern(*argument);
      if (clause.where != nullptr) declarations(*clause.where);
      for (const GuardedBody& guarded : clause.bodies) guarded_body(guarded);
      locals_.close_frames(depth);
    }
    if (!list.empty() && list.back().is_fallback && !can_fail(*list[0].patterns[0])) list.pop_back();
  }

  void guarded_body(const GuardedBody& guarded) {
    const size_t depth = locals_.depth();
    for (const Statement& guard : guarded.guards) {
      if (guard.declarations != nullptr) declarations(*guard.declarations);
      if (guard.value != nullptr) expression(*guard.value);
      if (guard.pattern == nullptr) continue;
      locals_.open_frame();
      pattern(*guard.pattern);
    }
    expression(*guarded.body);
    locals_.close_frames(depth);
  }

  // One step towards a kernel form, or null if it is one.
  Expr* expand_expression(Expr& expr) {
    Expander expander(modules_, expr.position);
    switch (expr.kind) {
      case Kind::Infix:
        return operator_tree(expr.items);
      case Kind::Negate:
        return expander.call("negate", expr.items);
      case Kind::Parenthesised:
        return expr.items[0];
      case Kind::LeftSection: {
        Expr* call = expander.apply(expr.items[1], {section_operand(expr.items[1], expr.items[0], true)});
        call->is_section =
            !expr.position.file->is_library() && !module_.extensions.has(Extension::PostfixOperators);
        return call;
      }
      case Kind::RightSection:
        return expander.right_section(expr.items[0], section_operand(expr.items[0], expr.items[1], false));
      case Kind::TupleSection:
        return expander.tuple_section(expr.items);
      case Kind::Range: {
        Expr* range = expander.call(expr.name.name.text(), expr.items);
        return is_overloaded_list(expr) ? expander.call("fromList", {range}) : range;
      }
      case Kind::Con:
      case Kind::List:
        return is_overloaded_list(expr) ? expander.overloaded_list(expr.items) : nullptr;
      case Kind::Do:
        return expander.do_block(expr.statements);
      case Kind::Comprehension:
        return expr.items.size() > 1 ? zip_last_branch(expr)
                                     : expander.comprehension(expr.items[0], expr.statements);
      case Kind::Record:
        expand_wildcard(expr, false);
        link_fields(expr);
        return expr.items[0]->kind == Kind::Con ? expander.record_construction(expr)
                                                : expander.record_update(expr);
      case Kind::Matched:
        for (Expr* argument : expr.items) {
          argument->entity = locals_.use(argument->name.name);
          if (argument->entity == nullptr)
            fail(argument->position, "the pattern does not bind the argument `{}`", argument->name.name);
        }
        return expander.matcher_result(expr);
      case Kind::Unmatched:
        return expander.unmatched();
      case Kind::String:
        return is_overloaded(expr) ? expander.overloaded_string(expr) : nullptr;
      case Kind::Bang:
        fail(expr.position,
             "`!` directly before a term marks a pattern: to use the operator, put a space after it");
      case Kind::Wildcard:
      case Kind::As:
      case Kind::Lazy:
      case Kind::View:
        fail(expr.position, "expected an expression, but this is a pattern");
      default:
        return nullptr;
    }
  }

  Expr* operator_tree(const std::vector<Expr*>& chain) {
    bool is_operator = false;
    for (Expr* item : chain) {
      if (is_operator) link(*item);
      if (item->kind != Kind::Negate) is_operator = !is_operator;
    }
    return associate(chain, modules_.arena());
  }

  // A section is valid if its operator would be the outermost, were the missing operand there.
  Expr* section_operand(Expr* op, Expr* operand, bool is_left) {
    if (operand->kind != Kind::Infix) return operand;
    Expr* hole = modules_.arena().add(Expr{.kind = Kind::Wildcard, .position = op->position});
    std::vector<Expr*> chain = operand->items;
    chain.insert(is_left ? chain.end() : chain.begin(), {is_left ? op : hole, is_left ? hole : op});
    const Expr* tree = operator_tree(chain);
    if (tree->items[0] != op) {
      fail(op->position, "the operand of this section of `{}` needs parentheses", to_text(op->name));
    }
    return tree->items[is_left ? 1 : 2];
  }

  // A string that an expansion has made is plain, and has an entity to say so.
  [[nodiscard]] bool is_overloaded(const Expr& string) const {
    return string.entity == nullptr && string.position.file == module_.file &&
           module_.extensions.has(Extension::OverloadedStrings);
  }

  [[nodiscard]] bool is_overloaded_list(const Expr& list) const {
    return module_.extensions.has(Extension::OverloadedLists) && list.position.file == module_.file &&
           !list.is_expansion &&
           (list.kind != Kind::Con || (list.name.name.text() == "[]" && list.items.empty()));
  }

  // `..` stands for a pun of each other field in scope: in a construction, of each that a local variable
  // names.
  void expand_wildcard(Expr& record, bool is_pattern) {
    if (!std::exchange(record.has_wildcard, false)) return;
    if (record.items[0]->kind != Kind::Con) fail(record.position, "a record update cannot have `..`");
    link_fields(record);
    for (Entity* field : record.items[0]->entity->fields) {
      bool is_wanted = scope_.has_under_any_name(field) && (is_pattern || locals_.has(field->name));
      for (size_t i = 1; i < record.items.size(); i += 2)
        is_wanted = is_wanted && record.items[i]->entity != field;
      if (!is_wanted) continue;
      for (Entity* entity : {field, static_cast<Entity*>(nullptr)}) {
        record.items.push_back(modules_.arena().add(
            Expr{.position = record.position, .name = {.name = field->name}, .entity = entity}));
      }
    }
  }

  // The variables of a binding are defined before its pattern is resolved.
  Expr* zip_last_branch(Expr& comprehension) {
    const Expr& last = *comprehension.items.back();
    comprehension.items.pop_back();
    Expr& before = comprehension.items.size() > 1 ? *comprehension.items.back() : comprehension;
    const auto branch = [&](const Expr& of) {
      return Expander::Branch{of.statements,
                              names_bound(of.statements, [&](Pattern& part) { expand_wildcards(part); })};
    };
    const Expander::Branch left = branch(before);
    const Expander::Branch right = branch(last);
    before.statements = {Expander(modules_, last.position).zipped(left, right)};
    return modules_.arena().add(Expr(comprehension));
  }

  void expand_wildcards(Pattern& pattern) {
    if (pattern.kind == Kind::View) return expand_wildcards(*pattern.items[1]);
    expand_wildcard(pattern, true);
    for (Pattern* part : pattern.items) {
      if (part != nullptr) expand_wildcards(*part);
    }
  }

  void link_fields(Expr& record) {
    if (record.items[0]->kind == Kind::Con) link(*record.items[0]);
    if (record.items[0]->kind == Kind::Con && record.items[0]->entity->matcher != nullptr) {
      unsupported(record.position, "record syntax for a pattern synonym");
    }
    absl::flat_hash_set<const Entity*> seen;
    for (size_t i = 1; i < record.items.size(); i += 2) {
      Expr& field = *record.items[i];
      if (field.entity == nullptr && record.items[0]->kind == Kind::Con && !field.name.qualifier) {
        for (Entity* own : record.items[0]->entity->fields) {  // The constructor says which field is meant.
          if (own->name == field.name.name && scope_.has_under_any_name(own)) field.entity = own;
        }
      }
      if (field.entity == nullptr)
        field.entity = scope_.resolve(Namespace::Value, field.name, field.position);
      if (field.entity->kind != Entity::Kind::Field)
        fail(field.position, "`{}` is not a field", field.entity->name);
      if (!seen.insert(field.entity).second)
        fail(field.position, "the field `{}` is given twice", field.entity->name);
    }
  }

  void pattern(Pattern& node) {
    check_depth(node.position);
    while (Pattern* expanded = expand_pattern(node)) node = std::move(*expanded);
    if (node.kind == Kind::Equal) {
      expression(*node.items[1]);
      return;
    }
    if (node.kind == Kind::View) {
      expression(*node.items[0]);
      return pattern(*node.items[1]);
    }
    if (!node.type_arguments.empty()) fail(node.position, "a pattern cannot have a type argument");
    if (node.kind == Kind::Var) pattern_variable(node);
    const Extensions& extensions = module_.extensions;
    if (node.kind == Kind::Bang && !extensions.has(Extension::Strict) &&
        !extensions.has(Extension::EmptyCase)) {
      extensions.require(Extension::BangPatterns, node.position);
    }
    if (node.kind == Kind::Typed) {
      extensions.require(Extension::ScopedTypeVariables, node.position);
      if (top_ != nullptr) top_->has_pattern_signature = true;
    }
    for (size_t n = 0; n < node.items.size(); ++n) pattern(*node.items[node.index_of_written(n)]);
  }

  void pattern_variable(Pattern& node) {
    if (node.name.qualifier)
      fail(node.position, "a pattern cannot bind the qualified name `{}`", to_text(node.name));
    if (node.entity != nullptr) return locals_.pass(node.entity);
    node.entity = modules_.arena().add(Entity{.name = node.name.name, .position = node.position});
    // A name that leaves a branch is the same name outside it.
    if (node.source != nullptr) node.entity->fixity = node.source->entity->fixity;
    locals_.add(node.entity);
  }

  void check_arity(Pattern& node) {
    link(node);
    const size_t arity =
        node.entity->matcher != nullptr ? node.entity->index : node.entity->constructor->fields.size();
    if (node.items.size() == arity) return;
    fail(node.position, "the constructor `{}` takes {} argument{}, but this pattern gives it {}",
         node.entity->name, arity, arity == 1 ? "" : "s", node.items.size());
  }

  Pattern* expand_pattern(Pattern& node) {
    Expander expander(modules_, node.position);
    if ((node.kind == Kind::Con || node.kind == Kind::List) && is_overloaded_list(node))
      return expander.overloaded_list_pattern(node.items);
    switch (node.kind) {
      case Kind::Infix:
        return operator_tree(node.items);
      case Kind::Parenthesised:
        return node.items[0];
      case Kind::App:
        if (node.items[0]->kind != Kind::Con) break;
        node.items[0]->items.assign(node.items.begin() + 1, node.items.end());
        return node.items[0];
      case Kind::Con:
        check_arity(node);
        if (node.entity->matcher == nullptr) return nullptr;
        return expander.synonym_pattern(node);
      case Kind::List:
        return expander.list_pattern(node.items);
      case Kind::Record:
        if (node.items[0]->kind != Kind::Con) break;
        expand_wildcard(node, true);
        link_fields(node);
        return expander.record_pattern(node);
      case Kind::String:
        if (is_overloaded(node)) return expander.equality_pattern(*expander.overloaded_string(node));
        return node.name.name.text().empty() ? expander.list_pattern({}) : expander.equality_pattern(node);
      case Kind::Negate:
        if (node.items[0]->kind != Kind::Integer && node.items[0]->kind != Kind::Fraction) break;
        [[fallthrough]];
      case Kind::Integer:
      case Kind::Fraction:
        return expander.equality_pattern(node);
      default:
        if (node.kind < Kind::App || (node.kind >= Kind::Wildcard && node.kind <= Kind::View)) return nullptr;
    }
    fail(node.position, "parse error: expected a pattern, but this is an expression");
  }

  const Module& module_;
  const Scope& scope_;
  ModuleSet& modules_;
  Binding* top_;
  Locals locals_;
};

}  // namespace

void resolve(Binding& binding, const Module& module, const Scope& scope, ModuleSet& modules) {
  Resolver(module, scope, modules, &binding).binding(binding);
}

void resolve(Expr& expr, const Module& module, ModuleSet& modules) {
  Resolver(module, module.scope, modules, nullptr).expression(expr);
}

}  // namespace lazuli::syntax
