// Both ends of op::kStored. See Note [Stored data].
#include "graph/codec/packets/packer.h"
#include "graph/codec/packets/unpacker.h"
#include "machine/stored_data.h"

namespace lazuli::graph {

using Recipe = machine::StoredData::Recipe;

// Only an evaluated answer will do for a repair.
bool Packer::try_stored(Value value, Place place) {
  const std::optional<Recipe> recipe = tables_.machine.stored_data().recipe_of(value);
  if (!recipe || (place.is_root && (plan_.is_repair || plan_.roots == Plan::Roots::Sparks))) return false;
  ByteWriter out;
  out.byte(op::kStored);
  out.varint(tables_.code.of(recipe->header).number);
  out.varint(recipe->variable);
  writer_.put_raw(out.view());
  return true;
}

Value Unpacker::read_stored() {
  const Recipe recipe{tables_.code.at(in_->varint()).header, in_->varint()};
  if (!recipe.is_valid()) malformed("a bad recipe for stored data");
  return tables_.machine.stored_data().value_of(recipe);
}

}  // namespace lazuli::graph
