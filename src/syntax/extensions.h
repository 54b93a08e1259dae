// The language extensions that a module has turned on.
#pragma once

#include <cstdint>
#include <string_view>

#include "syntax/source.h"

namespace lazuli::syntax {

enum class Extension : uint8_t {
  BangPatterns,
  LambdaCase,
  TupleSections,
  MultiWayIf,
  ScopedTypeVariables,
  NumericUnderscores,
  NoImplicitPrelude,
  NoMonomorphismRestriction,
  ExplicitForAll,
  RecordWildCards,
  NamedFieldPuns,
  ViewPatterns,
  TypeApplications,
  ImportQualifiedPost,
  BinaryLiterals,
  BlockArguments,
  EmptyCase,
  OverloadedStrings,
  ConstraintKinds,
  AllowAmbiguousTypes,
  GeneralizedNewtypeDeriving,
  DeriveAnyClass,
  PatternSynonyms,
  StrictData,
  Strict,
  ParallelListComp,
  UnicodeSyntax,
  MonoLocalBinds,
  PostfixOperators,
  CPP,
  GADTs,
  DataKinds,
  TypeOperators,
  PolyKinds,
  MagicHash,
  UnboxedTuples,
  TypeFamilies,
  ImplicitParams,
  OverloadedLists,
};

class Extensions {
 public:
  // Obeys one name in a LANGUAGE pragma, or refuses it.
  void enable(std::string_view name, Position position);

  [[nodiscard]] bool has(Extension extension) const { return (bits_ & bit(extension)) != 0; }

  // Refuses syntax that needs an extension which is off. The library may use any such syntax.
  void require(Extension extension, Position position) const;

 private:
  static uint64_t bit(Extension extension) { return uint64_t{1} << static_cast<uint32_t>(extension); }

  uint64_t bits_ = 0;
};

}  // namespace lazuli::syntax
