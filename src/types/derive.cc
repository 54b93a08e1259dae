#include "types/derive.h"

#include <absl/functional/function_ref.h>
#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "syntax/characters.h"
#include "types/derive_key.h"
#include "types/roles.h"

namespace lazuli::types {

namespace {

using fmt::format;

constexpr int kApplicationPrecedence = 10;
constexpr size_t kMostLinks = 24;  // A constructor with more fields is wide.

size_t arity(const Entity& constructor) { return constructor.constructor->fields.size(); }

bool is_enumeration(const Entity& type) {
  return std::ranges::all_of(type.members,
                             [](const Entity* constructor) { return arity(*constructor) == 0; });
}

// `pattern` once for each field, with {0} as its index.
std::string for_fields(const Entity& constructor, std::string_view pattern, std::string_view separator = "") {
  std::string text;
  for (size_t i = 0; i < arity(constructor); ++i) {
    text += format("{}{}", i == 0 ? "" : separator, format(fmt::runtime(pattern), i));
  }
  return text;
}

// The text before and after the rest of a chain.
struct Link {
  std::string before, after;
};

// Nests `count` links around `end`. Every call saves the fields that are still needed, which takes quadratic
// code, so a long chain is cut into closures that each have a few.
std::string chain(size_t count, absl::FunctionRef<Link(size_t)> link, const std::string& end) {
  constexpr size_t kLinksOfPart = 8;
  const auto nest = [&](size_t first, size_t stop, std::string text) {
    for (size_t i = stop; i-- > first;) {
      const Link around = link(i);
      text = format("{}({}){}", around.before, text, around.after);
    }
    return text;
  };
  if (count <= kMostLinks) return nest(0, count, end);
  std::string parts;
  for (size_t first = 0; first < count; first += kLinksOfPart)
    parts += format("(\\rest -> {}) : ", nest(first, std::min(first + kLinksOfPart, count), "rest"));
  return format("applyAll ({}[]) ({})", parts, end);
}

// "(K3 a0 a1)"
std::string applied(const Entity& constructor, char letter) {
  return format("({}{})", derived_constructor_name(constructor),
                for_fields(constructor, format(" {}{{0}}", letter)));
}

std::string left_side(std::string_view method, const Entity& constructor) {
  return format("{} {} {}", method, applied(constructor, 'a'), applied(constructor, 'b'));
}

std::string by_index(std::string_view method) {
  return format("{0} a b = {0} (constructorIndex a) (constructorIndex b)\n", method);
}

// As in GHC, a newtype is compared by the methods of what it wraps.
std::string by_wrapped(std::initializer_list<std::string_view> methods, std::string_view wrapper = "") {
  std::string text;
  for (const std::string_view method : methods)
    text += format("{0} (K0 a) (K0 b) = {1} ({0} a b)\n", method, wrapper);
  return text;
}

std::string derive_eq(const Entity& type) {
  if (type.kind == Entity::Kind::Newtype) return by_wrapped({"(==)", "(/=)"});
  std::string text;
  for (const Entity* constructor : type.members) {
    if (arity(*constructor) == 0) continue;
    const size_t last = arity(*constructor) - 1;
    const auto link = [](size_t i) { return Link{format("a{0} == b{0} && ", i)}; };
    text +=
        format("{} = {}\n", left_side("(==)", *constructor), chain(last, link, format("a{0} == b{0}", last)));
  }
  return text + by_index("(==)");
}

std::string lexicographic(const Entity& type, std::string_view method, std::string_view if_unequal) {
  std::string text;
  for (const Entity* constructor : type.members) {
    if (arity(*constructor) == 0) continue;
    const size_t last = arity(*constructor) - 1;
    const auto link = [&](size_t i) {
      return Link{format("case compare a{0} b{0} of {{ {1}; EQ -> ", i, if_unequal), "}"};
    };
    text += format("{} = {}\n", left_side(method, *constructor),
                   chain(last, link, format("{0} a{1} b{1}", method, last)));
  }
  return text + by_index(method);
}

// The operators show only on NaN whether they go through `compare`. They do where they do in GHC.
std::string derive_ord(const Entity& type) {
  constexpr size_t kMaxConstructorsWithOperators = 6;
  if (type.kind == Entity::Kind::Newtype) {
    return by_wrapped({"compare", "(<)", "(<=)", "(>)", "(>=)"}) + by_wrapped({"max", "min"}, "K0");
  }
  std::string text = lexicographic(type, "compare", "LT -> LT; GT -> GT");
  if (type.members.size() > kMaxConstructorsWithOperators && !is_enumeration(type)) return text;
  return text + lexicographic(type, "(<)", "LT -> True; GT -> False") +
         "a <= b = not (b < a)\na > b = b < a\na >= b = not (a < b)\n";
}

std::string from_index(const Entity& type) {
  std::string text = "\\case {";
  for (const Entity* constructor : type.members) {
    text += format("{} -> {}; ", constructor->index, derived_constructor_name(*constructor));
  }
  return text + format("_ -> error \"toEnum: there is no such {}\"}}", type.name);
}

std::string derive_enum(const Entity& type) {
  return format(
      "fromEnum a = constructorIndex a\n"
      "toEnum = {0}\n"
      "succ a = if fromEnum a == {1} then error \"succ: the last {2} has no successor\" else toEnum "
      "(fromEnum a + 1)\n"
      "pred a = if fromEnum a == 0 then error \"pred: the first {2} has no predecessor\" else toEnum "
      "(fromEnum a - 1)\n"
      "enumFrom a = map toEnum [fromEnum a .. {1}]\n"
      "enumFromThen a b = map toEnum [fromEnum a, fromEnum b .. if fromEnum a > fromEnum b then 0 else "
      "{1}]\n",
      from_index(type), type.members.size() - 1, type.name);
}

std::string derive_bounded(const Entity& type) {
  const Entity& first = *type.members.front();
  const Entity& last = *type.members.back();
  return format("minBound = {}{}\nmaxBound = {}{}\n", derived_constructor_name(first),
                for_fields(first, " minBound"), derived_constructor_name(last),
                for_fields(last, " maxBound"));
}

std::string derive_ix(const Entity& type) {
  if (is_enumeration(type)) {
    return format(
        "range (a, b) = map ({}) [constructorIndex a .. constructorIndex b]\n"
        "index (a, b) c = index (constructorIndex a, constructorIndex b) (constructorIndex c)\n"
        "inRange (a, b) c = inRange (constructorIndex a, constructorIndex b) (constructorIndex c)\n",
        from_index(type));
  }
  const Entity& only = *type.members[0];
  const std::string range =
      arity(only) <= kMostLinks
          ? format("[{} | {}]", applied(only, 'c'), for_fields(only, "c{0} <- range (a{0}, b{0})", ", "))
          : format("[K0]{}", for_fields(only, " `applyEach` range (a{0}, b{0})"));
  return format("range ({0}, {1}) = {3}\nindex ({0}, {1}) {2} = {4}0{5}\ninRange ({0}, {1}) {2} = {6}\n",
                applied(only, 'a'), applied(only, 'b'), applied(only, 'c'), range,
                std::string(arity(only), '('),
                for_fields(only, " * rangeSize (a{0}, b{0}) + index (a{0}, b{0}) c{0})"),
                for_fields(only, "inRange (a{0}, b{0}) c{0}", " && "));
}

// How a constructor's values are written: the text before each field, and after the last.
struct Notation {
  std::vector<std::string> texts;
  int field_precedence = 0;
  int precedence = 0;  // It needs parentheses where the context's is higher.
};

bool is_operator(std::string_view name) {
  return syntax::classify(syntax::decode_utf8(name).code) == syntax::CharClass::Symbol;
}
bool is_operator(Name name) { return is_operator(name.text()); }

std::string as_prefix(Name name) { return format(fmt::runtime(is_operator(name) ? "({})" : "{}"), name); }

Notation notation_of(const Entity& constructor) {
  constexpr int kAtomic = kApplicationPrecedence + 1;
  const Name name = constructor.name;
  const size_t fields = arity(constructor);
  if (fields == 0) return {{as_prefix(name)}, 0, kAtomic};
  if (constructor.constructor->is_infix) {
    const int precedence = constructor.fixity.value_or(syntax::Fixity{}).precedence;
    return {{"", format(fmt::runtime(is_operator(name) ? " {} " : " `{}` "), name), ""},
            precedence + 1,
            precedence};
  }
  Notation notation;
  if (name.text().starts_with('(')) {
    notation = {std::vector<std::string>(fields + 1, ","), 0, kAtomic};
    notation.texts.front() = "(";
    notation.texts.back() = ")";
  } else if (constructor.fields.empty()) {
    notation = {std::vector<std::string>(fields + 1, " "), kAtomic, kApplicationPrecedence};
    notation.texts.front() = as_prefix(name) + " ";
    notation.texts.back() = "";
  } else {
    notation.precedence = kApplicationPrecedence;
    for (const Entity* field : constructor.fields) {
      const std::string before = notation.texts.empty() ? as_prefix(name) + " {" : ", ";
      notation.texts.push_back(before + as_prefix(field->name) + " = ");
    }
    notation.texts.emplace_back("}");
  }
  return notation;
}

std::string literal(const std::string& text) {
  return '"' + absl::StrReplaceAll(text, {{"\\", "\\\\"}}) + '"';
}

std::string derive_show(const Entity& type) {
  std::string text;
  for (const Entity* constructor : type.members) {
    const Notation notation = notation_of(*constructor);
    const auto link = [&](size_t i) {
      return Link{format("showString {} . showsPrec {} a{} . ", literal(notation.texts[i]),
                         notation.field_precedence, i)};
    };
    std::string shown = chain(arity(*constructor), link, "showString " + literal(notation.texts.back()));
    if (notation.precedence <= kApplicationPrecedence) {
      shown = format("showParen (d > {}) ({})", notation.precedence, shown);
    }
    text += format("showsPrec d {} = {}\n", applied(*constructor, 'a'), shown);
  }
  return text;
}

// A list of strings. `lex` knows no MagicHash, so to it the end of `C#` is an operator.
std::string lexemes_of(std::string_view text, bool splits_hash = true) {
  constexpr std::string_view kSpecial = " (),{}`";
  std::string list;
  while (!text.empty()) {
    std::string lexeme(text.substr(0, std::max<size_t>(text.find_first_of(kSpecial), 1)));
    if (splits_hash && lexeme.ends_with('#') && !is_operator(lexeme)) lexeme.pop_back();
    if (lexeme != " ") list += literal(lexeme) + " : ";
    text.remove_prefix(lexeme.size());
  }
  return format("({}[])", list);
}

std::string derive_read(const Entity& type) {
  const auto constants =
      std::ranges::count_if(type.members, [](const Entity* one) { return arity(*one) == 0; });
  std::string list;
  for (const Entity* constructor : type.members) {
    const Notation notation = notation_of(*constructor);
    std::string parser = format("(pure {})", derived_constructor_name(*constructor));
    for (size_t i = 0; i < arity(*constructor); ++i)
      parser =
          format("(readField {} {} {})", lexemes_of(notation.texts[i]), notation.field_precedence, parser);
    int64_t precedence = constructor->fields.empty() ? notation.precedence : kApplicationPrecedence + 1;
    if (arity(*constructor) == 0) precedence = INT64_MAX;
    // GHC looks for each of several constants as one lexeme.
    const std::string last = lexemes_of(notation.texts.back(), arity(*constructor) > 0 || constants == 1);
    list += format("readConstructor {} {} {} : ", precedence, last, parser);
  }
  return format("readPrec = readDerived ({}[])\nreadListPrec = readListPrecDefault\n", list);
}

std::string derive_rnf(const Entity& type) {
  std::string text;
  for (const Entity* constructor : type.members) {
    const auto link = [](size_t i) { return Link{format("rnf a{} `seq` ", i)}; };
    text += format("rnf {} = {}\n", applied(*constructor, 'a'), chain(arity(*constructor), link, "()"));
  }
  return text;
}

// As the package hashable: the constructor's index if there are several, and then each field, or else ().
std::string derive_hash(const Entity& type) {
  std::string text;
  for (const Entity* constructor : type.members) {
    const size_t count = arity(*constructor);
    std::string start = type.members.size() > 1 ? "hashWithSalt s (constructorIndex a)" : "s";
    if (count == 0) start = format("hashWithSalt ({}) ()", start);
    const auto link = [&](size_t i) { return Link{"hashWithSalt ", format(" a{}", count - 1 - i)}; };
    text += format("hashWithSalt s a@{} = {}\n", applied(*constructor, 'a'), chain(count, link, start));
  }
  return text;
}

// Derives Functor, Foldable and Traversable, whose methods pass a function `f` through the type of each
// field.
class Mapper {
 public:
  Mapper(const Instance& instance, Environment& environment)
      : instance_(instance),
        environment_(environment),
        store_(environment.store()),
        is_map_(instance.type_class->name.text() == "Functor"),
        is_fold_(instance.type_class->name.text() == "Foldable") {}

  std::string methods() {
    std::string text;
    std::string fold_maps;
    std::string nulls;
    std::string replacements;
    for (const Entity* constructor : instance_.type->members) {
      std::vector<Type*> arguments = instance_.type_arguments;
      arguments.push_back(parameter_);
      for (const Name name : constructor->constructor->hidden.variables)
        arguments.push_back(store_.rigid(name, 0));
      std::vector<Type*> fields = environment_.field_types(*constructor);
      for (Type*& field : fields) field = store_.substitute(field, arguments, instance_.position);
      text += format("{} f{} {} = {}\n", method(), is_fold_ ? " z" : "", applied(*constructor, 'a'),
                     right_side(derived_constructor_name(*constructor), fields));
      if (is_map_) replacements += replacement(*constructor, fields);
      if (!is_fold_) continue;
      fold_maps += format("foldMap f {} = {}\n", applied(*constructor, 'a'), mapped_together(fields));
      nulls += format("null {} = {}\n", applied(*constructor, 'a'), all_null(fields));
    }
    return text + replacements + fold_maps + nulls;
  }

  std::vector<std::pair<Type*, Position>> containers;  // That the methods go through.

 private:
  [[nodiscard]] std::string_view method() const { return is_map_ ? "fmap" : is_fold_ ? "foldr" : "traverse"; }

  bool has_parameter(Type* type) {
    bool found = false;
    store_.for_each_variable(
        type, [&](const Type* variable) { found |= variable == parameter_; }, instance_.position);
    return found;
  }

  // As in GHC, `<$` calls that of each innermost container.
  std::string replacement(const Entity& constructor, const std::vector<Type*>& fields) {
    replaces_ = true;
    const std::string body = right_side(derived_constructor_name(constructor), fields);
    replaces_ = false;
    return format("z <$ {} = let f _ = z in {}\n", applied(constructor, 'a'), body);
  }

  // For fields named a0, a1 and so on. A fold ends in z.
  std::string right_side(const std::string& constructor, const std::vector<Type*>& fields) {
    std::string rebuilt = constructor;
    std::string parameters;
    std::vector<std::string> calls;
    for (size_t i = 0; i < fields.size(); ++i) {
      const bool changes = has_parameter(fields[i]);
      if (changes) calls.push_back(passed_through(fields[i], format("a{}", i)));
      if (changes) parameters += format(" b{}", i);
      rebuilt += changes && is_map_ ? " " + calls.back() : format(" {}{}", changes ? 'b' : 'a', i);
    }
    if (is_map_) return rebuilt;
    if (is_fold_) {
      std::string folded = "z";
      for (size_t i = calls.size(); i-- > 0;) folded = format("({} {})", calls[i], folded);
      return folded;
    }
    if (calls.empty()) return format("pure ({})", rebuilt);
    if (calls.size() == 1) return format("fmap (\\{} -> {}) {}", parameters, rebuilt, calls[0]);
    return format("liftA2 (\\{} -> {}) {} {}", parameters, rebuilt, calls[0],
                  fmt::join(calls.begin() + 1, calls.end(), " <*> "));
  }

  // A function is mapped in place, where its type is known, since it may take a polymorphic argument.
  std::string passed_through(Type* type, const std::string& value) {
    if (!has_parameter(type)) return value;
    if (is_polytype(type)) return passed_through(type->argument, value);
    if (!is_map_ || !store_.is_function(type)) return format("({} {})", function_for(type), value);
    const std::vector<Type*> sides = spine_of(type).arguments;
    is_argument_ = !is_argument_;
    const std::string argument = passed_through(sides[0], "x");
    is_argument_ = !is_argument_;
    return format("(case {} of g -> \\x -> {})", value, passed_through(sides[1], format("(g {})", argument)));
  }

  [[noreturn]] void refuse(std::string_view reason) const {
    syntax::fail(instance_.position, "cannot derive `{}` for `{}`: {}", instance_.type_class->name,
                 instance_.type->name, reason);
  }

  std::string function_for(Type* type) {
    if (type == parameter_ && is_argument_) refuse("its last parameter is the argument of a function");
    if (type == parameter_) return "f";
    if (is_polytype(type)) return function_for(type->argument);
    const Spine spine = spine_of(type);
    if (is_tuple(type)) {
      return on_tuple(type, right_side(std::string(spine.head->constructor->name.text()), spine.arguments),
                      is_fold_ ? " z" : "");
    }
    if (is_map_ && store_.is_function(type)) return format("(\\v -> {})", passed_through(type, "v"));
    if (type->kind == Type::Kind::Family) refuse("its last parameter is the argument of a type family");
    if (has_parameter(type->function)) refuse("its last parameter is not last in a field's type");
    containers.emplace_back(type->function, instance_.position);
    if (replaces_ && type->argument == parameter_) return "(z <$)";
    const std::string inner = function_for(type->argument);
    return is_fold_ ? format("(\\x z -> foldr {} z x)", inner) : format("({} {})", method(), inner);
  }

  // As in GHC, `foldMap` and `null` follow the shape of the data. That shows in how a sum is bracketed, and
  // in what is evaluated.
  std::string mapped_together(const std::vector<Type*>& fields) {
    std::string text;
    for (size_t i = fields.size(); i-- > 0;) {
      if (!has_parameter(fields[i])) continue;
      const std::string call = format("({} a{})", fold_map_for(fields[i]), i);
      text = text.empty() ? call : format("(mappend {} {})", call, text);
    }
    return text.empty() ? "mempty" : text;
  }

  std::string fold_map_for(Type* type) {
    if (type == parameter_) return "f";
    if (is_polytype(type)) return fold_map_for(type->argument);
    if (is_tuple(type)) return on_tuple(type, mapped_together(spine_of(type).arguments));
    return format("(foldMap {})", fold_map_for(type->argument));
  }

  // Whether every value of the type holds an element.
  bool is_never_null(Type* type) {
    if (is_polytype(type)) return is_never_null(type->argument);
    return type == parameter_ || (is_tuple(type) && any_never_null(spine_of(type).arguments));
  }

  bool any_never_null(const std::vector<Type*>& fields) {
    return std::ranges::any_of(fields, [&](Type* field) { return is_never_null(field); });
  }

  std::string all_null(const std::vector<Type*>& fields) {
    if (any_never_null(fields)) return "False";
    std::string text;
    for (size_t i = 0; i < fields.size(); ++i) {
      if (has_parameter(fields[i])) text += format("{} a{} && ", null_for(fields[i]), i);
    }
    return text + "True";
  }

  std::string null_for(Type* type) {
    if (is_polytype(type)) return null_for(type->argument);
    if (is_tuple(type)) return on_tuple(type, all_null(spine_of(type).arguments));
    if (is_never_null(type->argument)) return "null";
    return format("(foldr (\\x rest -> {} x && rest) True)", null_for(type->argument));
  }

  static bool is_tuple(Type* type) {
    const Entity* head = spine_of(type).head->constructor;
    return head != nullptr && head->name.text().starts_with('(');
  }

  // A function of a tuple whose fields are named a0, a1 and so on.
  static std::string on_tuple(Type* type, const std::string& body, std::string_view more_parameters = "") {
    const Entity& tuple = *spine_of(type).head->constructor;
    return format("(\\({} {}){} -> {})", tuple.name, for_fields(*tuple.members[0], "a{0}", " "),
                  more_parameters, body);
  }

  const Instance& instance_;
  Environment& environment_;
  TypeStore& store_;
  bool is_map_;
  bool is_fold_;
  bool is_argument_ = false;  // An odd number of arrows are to the right of this type.
  bool replaces_ = false;     // `<$` is being written.
  Type* parameter_ = store_.rigid({}, 0);
};

enum class Shape : uint8_t { Any, Container, Enumeration, EnumerationOrProduct };
enum class Use : uint8_t { Stock, AlsoForNewtypes, AlwaysBorrowed, GenericDefault };

struct Rule {
  std::string_view class_name;
  Use use;
  Shape shape;
  std::string (*methods)(const Entity& type) = nullptr;
};

constexpr auto kRules = std::to_array<Rule>({
    {"Eq", Use::AlsoForNewtypes, Shape::Any, derive_eq},
    {"Ord", Use::AlsoForNewtypes, Shape::Any, derive_ord},
    {"Show", Use::AlsoForNewtypes, Shape::Any, derive_show},
    {"Read", Use::AlsoForNewtypes, Shape::Any, derive_read},
    {"Enum", Use::Stock, Shape::Enumeration, derive_enum},
    {"Bounded", Use::Stock, Shape::EnumerationOrProduct, derive_bounded},
    {"Ix", Use::AlwaysBorrowed, Shape::EnumerationOrProduct, derive_ix},
    {"Functor", Use::Stock, Shape::Container},
    {"Foldable", Use::Stock, Shape::Container},
    {"Traversable", Use::AlsoForNewtypes, Shape::Container},
    {"Generic", Use::AlsoForNewtypes, Shape::Any},
    {"Generic1", Use::AlsoForNewtypes, Shape::Any},
    {"Data", Use::AlsoForNewtypes, Shape::Any},
    {"NFData", Use::GenericDefault, Shape::Any, derive_rnf},
    {"Hashable", Use::GenericDefault, Shape::Any, derive_hash},
    {"Key", Use::GenericDefault, Shape::Any, derive_key},
});

const Rule* rule_for(const Instance& instance) {
  const Rule* found = std::ranges::find(kRules, instance.type_class->name.text(), &Rule::class_name);
  return found != kRules.end() && instance.type_class->module->file->is_library() ? found : nullptr;
}

// As in GHC, these neither look at the value nor use the instances of its fields. Nothing for another class.
std::string_view methods_for_phantom(const Instance& instance) {
  const std::string_view name = instance.type_class->name.text();
  if (name == "Functor") return "fmap _ a = coerce a\n";
  if (name == "Foldable") return "foldMap _ _ = mempty\nfoldr _ z _ = z\n";
  return name == "Traversable" ? "traverse _ a = pure (coerce a)\n" : "";
}

// Nothing, for a class that needs a constructor.
std::string_view methods_for_empty_type(const Instance& instance) {
  const std::string_view name = instance.type_class->name.text();
  if (name == "Eq") return "_ == _ = True\n";
  if (name == "Ord") return "compare _ _ = EQ\n";
  if (name == "Read") return "readsPrec _ _ = []\n";
  return name == "Show" ? "showsPrec d a = a `seq` showsPrec d a\n" : methods_for_phantom(instance);
}

}  // namespace

bool is_stock(const Instance& instance) {
  return rule_for(instance) != nullptr && rule_for(instance)->use != Use::GenericDefault;
}

bool is_borrowed_by_default(const Instance& instance, Type* wrapped) {
  const syntax::Extensions& extensions = instance.module->extensions;
  const Rule* rule = is_stock(instance) ? rule_for(instance) : nullptr;
  if (rule != nullptr && rule->use == Use::AlwaysBorrowed) return true;
  if (!extensions.has(syntax::Extension::GeneralizedNewtypeDeriving)) return false;
  if (rule == nullptr) return true;
  if (rule->use == Use::AlsoForNewtypes) return false;
  if (rule->shape != Shape::Container) return true;
  // GHC falls back on its own rule, and prefers it if both extensions are on.
  if (wrapped == nullptr || extensions.has(syntax::Extension::DeriveAnyClass)) return false;
  const Entity* head = spine_of(wrapped).head->constructor;
  return head == nullptr || !head->name.text().starts_with("(,,");  // Few long tuples have instances.
}

bool has_generic_default(const Instance& instance) {
  return rule_for(instance) != nullptr && !is_stock(instance) && instance.type != nullptr &&
         !instance.type->members.empty();
}

void check_derivable(const Instance& instance) {
  const Entity& type = *instance.type;
  const auto refuse = [&](std::string_view reason) {
    syntax::fail(instance.position, "cannot derive `{}` for `{}`: {}", instance.type_class->name, type.name,
                 reason);
  };
  if (!is_stock(instance)) {
    refuse(type.kind == Entity::Kind::Newtype ? "this needs GeneralizedNewtypeDeriving"
                                              : "this needs DeriveAnyClass");
  }
  const Shape shape = rule_for(instance)->shape;
  if (type.members.empty() && (type.module->file->is_library() || methods_for_empty_type(instance).empty())) {
    refuse("it has no constructors");
  }
  if (shape <= Shape::Container || is_enumeration(type)) return;
  if (shape == Shape::Enumeration) refuse("its constructors must have no fields");
  if (type.members.size() > 1) refuse("it must have one constructor, or constructors without fields");
}

std::vector<std::pair<Type*, Position>> types_in_class(const Instance& instance, Environment& environment) {
  if (rule_for(instance)->shape == Shape::Container) {
    Mapper mapper(instance, environment);
    mapper.methods();
    return mapper.containers;
  }
  std::vector<std::pair<Type*, Position>> types;
  if (rule_for(instance)->methods == nullptr) return types;
  for (const Entity* constructor : instance.type->members) {
    const std::vector<Type*> fields = environment.field_types(*constructor);
    for (size_t i = 0; i < fields.size(); ++i) {
      const Position position = constructor->constructor->fields[i].position;
      environment.store().for_each_variable(fields[i], [](Type*) {}, position);  // Bounds its size.
      types.emplace_back(fields[i], position);
    }
  }
  return types;
}

std::string derived_methods(const Instance& instance, Environment& environment) {
  if (instance.type->members.empty()) return std::string(methods_for_empty_type(instance));
  const Rule& rule = *rule_for(instance);
  if (rule.shape != Shape::Container) return rule.methods != nullptr ? rule.methods(*instance.type) : "";
  if (Roles(environment).of(*instance.type).back() == Role::Phantom)
    return std::string(methods_for_phantom(instance));
  return Mapper(instance, environment).methods();
}

std::string derived_constructor_name(const Entity& constructor) { return format("K{}", constructor.index); }

}  // namespace lazuli::types
