// Derived instances, by chapter 11 of the Haskell 2010 Report and with GHC's spacing in `show`.
//
// The methods are written as source text, and then go through the compiler like any others. In that text the
// type's constructors are named K0, K1 and so on, and every other name is a method of the class or one of
// Lazuli.Builtin's.
#pragma once

#include <string>

#include "types/instances.h"

namespace lazuli::types {

bool is_stock(const Instance& instance);             // GHC has a rule of its own for the class.
bool has_generic_default(const Instance& instance);  // GHC would find its methods by way of Generic.

// Whether a newtype takes the instance of `wrapped`, if no strategy is stated. That is its field's type
// without the parameters that the class supplies, or null if they cannot be left off.
bool is_borrowed_by_default(const Instance& instance, Type* wrapped);

// Refuses a class that is not stock, or cannot be derived for this type.
void check_derivable(const Instance& instance);

// The types whose instances of the same class the methods use, and the fields where they are.
std::vector<std::pair<Type*, Position>> types_in_class(const Instance& instance, Environment& environment);

std::string derived_methods(const Instance& instance, Environment& environment);
std::string derived_constructor_name(const Entity& constructor);

}  // namespace lazuli::types
