#include "syntax/extensions.h"

#include <algorithm>
#include <array>

namespace lazuli::syntax {

namespace {

// In the order of Extension.
constexpr auto kNames = std::to_array<std::string_view>({"BangPatterns",
                                                         "LambdaCase",
                                                         "TupleSections",
                                                         "MultiWayIf",
                                                         "ScopedTypeVariables",
                                                         "NumericUnderscores",
                                                         "NoImplicitPrelude",
                                                         "NoMonomorphismRestriction",
                                                         "ExplicitForAll",
                                                         "RecordWildCards",
                                                         "NamedFieldPuns",
                                                         "ViewPatterns",
                                                         "TypeApplications",
                                                         "ImportQualifiedPost",
                                                         "BinaryLiterals",
                                                         "BlockArguments",
                                                         "EmptyCase",
                                                         "OverloadedStrings",
                                                         "ConstraintKinds",
                                                         "AllowAmbiguousTypes",
                                                         "GeneralizedNewtypeDeriving",
                                                         "DeriveAnyClass",
                                                         "PatternSynonyms",
                                                         "StrictData",
                                                         "Strict",
                                                         "ParallelListComp",
                                                         "UnicodeSyntax",
                                                         "MonoLocalBinds",
                                                         "PostfixOperators",
                                                         "CPP",
                                                         "GADTs",
                                                         "DataKinds",
                                                         "TypeOperators",
                                                         "PolyKinds",
                                                         "MagicHash",
                                                         "UnboxedTuples",
                                                         "TypeFamilies",
                                                         "ImplicitParams",
                                                         "OverloadedLists"});

constexpr auto kImplied = std::to_array<std::pair<std::string_view, Extension>>({
    {"ScopedTypeVariables", Extension::ExplicitForAll},
    {"RankNTypes", Extension::ExplicitForAll},
    {"PolymorphicComponents", Extension::ExplicitForAll},
    {"Rank2Types", Extension::ExplicitForAll},
    {"ExistentialQuantification", Extension::ExplicitForAll},
    {"GeneralisedNewtypeDeriving", Extension::GeneralizedNewtypeDeriving},
    {"Strict", Extension::StrictData},
    {"GADTs", Extension::MonoLocalBinds},
    {"GADTs", Extension::ExplicitForAll},
    {"GADTSyntax", Extension::GADTs},
    {"TypeFamilies", Extension::MonoLocalBinds},
    {"TypeFamilyDependencies", Extension::MonoLocalBinds},
    {"TypeFamilyDependencies", Extension::TypeFamilies},
});

// The first list asks for what is always so. The second is for features that are refused where they are used.
// A name may be in either only if it cannot change the meaning of a program that is accepted, or kImplied
// does that.
constexpr auto kWithoutEffect = std::to_array<std::string_view>({"Haskell2010",
                                                                 "Haskell98",
                                                                 "Safe",
                                                                 "Trustworthy",
                                                                 "Unsafe",
                                                                 "RoleAnnotations",
                                                                 "PatternGuards",
                                                                 "EmptyDataDecls",
                                                                 "DoAndIfThenElse",
                                                                 "MultiParamTypeClasses",
                                                                 "FunctionalDependencies",
                                                                 "FlexibleContexts",
                                                                 "FlexibleInstances",
                                                                 "TypeSynonymInstances",
                                                                 "UndecidableInstances",
                                                                 "OverlappingInstances",
                                                                 "ConstrainedClassMethods",
                                                                 "InstanceSigs",
                                                                 "KindSignatures",
                                                                 "StandaloneDeriving",
                                                                 "DerivingStrategies",
                                                                 "DerivingVia",
                                                                 "DeriveFunctor",
                                                                 "DeriveFoldable",
                                                                 "DeriveTraversable",
                                                                 "DeriveGeneric",
                                                                 "NondecreasingIndentation",
                                                                 "DefaultSignatures",
                                                                 "StandaloneKindSignatures",
                                                                 "NullaryTypeClasses",
                                                                 "AutoDeriveTypeable",
                                                                 "RelaxedPolyRec",
                                                                 "StarIsType",
                                                                 "TraditionalRecordSyntax"});
constexpr auto kRefusedAtUse = std::to_array<std::string_view>({
    "TypeFamilyDependencies",
    "DeriveDataTypeable",
    "PartialTypeSignatures",
    "DuplicateRecordFields",
    "DisambiguateRecordFields",
    "EmptyDataDeriving",
    "ExplicitNamespaces",
    "NoStarIsType",
    "DeriveLift",
    "ForeignFunctionInterface",
    "ImpredicativeTypes",
    "UndecidableSuperClasses",
    "QuantifiedConstraints",
    "LiberalTypeSynonyms",
});

}  // namespace

void Extensions::enable(std::string_view name, Position position) {
  bool is_known = std::ranges::count(kWithoutEffect, name) + std::ranges::count(kRefusedAtUse, name) > 0;
  const auto turn_on = [&](Extension extension) {
    bits_ |= bit(extension);
    is_known = true;
  };
  if (const auto* found = std::ranges::find(kNames, name); found != kNames.end()) {
    turn_on(static_cast<Extension>(found - kNames.begin()));
  }
  // As in GHC, what an extension has implied stays on.
  const std::string opposite =
      name.starts_with("No") ? std::string(name.substr(2)) : fmt::format("No{}", name);
  if (const auto* found = std::ranges::find(kNames, opposite); found != kNames.end()) {
    bits_ &= ~bit(static_cast<Extension>(found - kNames.begin()));
    is_known = true;
  }
  for (const auto& [cause, implied] : kImplied) {
    if (cause == name) turn_on(implied);
  }
  if (!is_known && !position.file->is_library()) {
    unsupported(position, fmt::format("the extension {}", name));
  }
}

void Extensions::require(Extension extension, Position position) const {
  if (has(extension) || position.file->is_library()) return;
  fail(position, "this needs {{-# LANGUAGE {} #-}} at the top of the file",
       extension == Extension::ExplicitForAll ? "ScopedTypeVariables"
                                              : kNames.at(static_cast<size_t>(extension)));
}

}  // namespace lazuli::syntax
