#include "desugar/dictionary.h"

#include <algorithm>

#include "base/error.h"

namespace lazuli::desugar {

namespace {

constexpr size_t kMaxSuffixBytes = 60;

void append_names(const DictionaryList& closed, std::string& out) {
  for (const Dictionary* dictionary : closed) {
    if (out.size() > kMaxSuffixBytes) return;
    if (dictionary->instance == nullptr) continue;
    if (dictionary->instance->type != nullptr) out += fmt::format("@{}", dictionary->instance->type->name);
    append_names(dictionary->parts, out);
  }
}

}  // namespace

const Dictionary* Dictionaries::of_instance(const types::Instance& instance, const DictionaryList& parts) {
  const Dictionary*& entry = by_instance_[{&instance, parts}];
  if (entry != nullptr) return entry;
  return entry =
             &all_.emplace_back(Dictionary{.type_class = instance.type_class,
                                           .instance = &instance,
                                           .parts = parts,
                                           .is_closed = std::ranges::all_of(parts, &Dictionary::is_closed),
                                           .depth = depth_of(parts) + 1});
}

const Dictionary* Dictionaries::of_parameter(const syntax::Entity& type_class, core::Var* parameter) {
  return &all_.emplace_back(Dictionary{.type_class = &type_class, .parameter = parameter});
}

const Dictionary* Dictionaries::superclass(const Dictionary& dictionary, uint32_t index) {
  if (dictionary.instance == nullptr) {
    return &all_.emplace_back(
        Dictionary{.type_class = checker_.superclasses(*dictionary.type_class)[index].type_class,
                   .index = index,
                   .parts = {&dictionary}});
  }
  return evaluate_within(dictionary, *checker_.checked(*dictionary.instance).superclasses[index]);
}

const Dictionary* Dictionaries::evaluate_within(const Dictionary& dictionary,
                                                const types::Evidence& evidence) {
  Substitution substitution;
  substitute(checker_.checked(*dictionary.instance).parameters, dictionary.parts, substitution);
  return evaluate(evidence, substitution);
}

DictionaryList Dictionaries::evaluate(const types::EvidenceList& evidence, const Substitution& substitution) {
  DictionaryList result;
  result.reserve(evidence.size());
  for (const types::Evidence* one : evidence) result.push_back(evaluate(*one, substitution));
  return result;
}

const Dictionary* Dictionaries::evaluate(const types::Evidence& evidence, const Substitution& substitution) {
  if (evidence.kind == types::Evidence::Kind::Parameter) return substitution.at(evidence.parameter);
  if (evidence.kind == types::Evidence::Kind::Again) return cycles_.at(evidence.parameter);
  if (evidence.is_cyclic) {
    Dictionary& cycle = all_.emplace_back(Dictionary{.type_class = evidence.type_class, .is_cycle = true});
    const Dictionary* outer = std::exchange(cycles_[&evidence], &cycle);
    cycle.parts = {of_instance(*evidence.instance, evaluate(evidence.parts, substitution))};
    cycles_[&evidence] = outer;
    return &cycle;
  }
  DictionaryList parts = evaluate(evidence.parts, substitution);
  if (evidence.kind == types::Evidence::Kind::Call) {
    const syntax::Module* home = evidence.call->entity->module;
    if (parts[0]->is_closed && home != nullptr && home->file->is_library()) return parts[0];
    return &all_.emplace_back(
        Dictionary{.type_class = evidence.type_class, .call = &evidence, .parts = parts});
  }
  if (evidence.kind == types::Evidence::Kind::Converted) {
    if (std::ranges::all_of(std::span(parts).subspan(1), &Dictionary::is_closed)) return parts[0];
    return &all_.emplace_back(
        Dictionary{.type_class = evidence.type_class, .parts = parts, .is_converted = true});
  }
  if (evidence.kind == types::Evidence::Kind::Instance && checker_.is_coercible(*evidence.type_class)) {
    std::erase_if(parts, [](const Dictionary* part) { return part->is_closed; });
  }
  return evidence.kind == types::Evidence::Kind::Instance ? of_instance(*evidence.instance, parts)
                                                          : superclass(*parts[0], evidence.index);
}

void substitute(const types::EvidenceList& parameters, const DictionaryList& dictionaries,
                Substitution& out) {
  LAZULI_CHECK(parameters.size() == dictionaries.size());
  for (size_t i = 0; i < parameters.size(); ++i) out[parameters[i]] = dictionaries[i];
}

uint32_t depth_of(const DictionaryList& dictionaries) {
  uint32_t depth = 0;
  for (const Dictionary* dictionary : dictionaries) depth = std::max(depth, dictionary->depth);
  return depth;
}

std::string name_suffix(const DictionaryList& closed) {
  std::string suffix;
  append_names(closed, suffix);
  return suffix;
}

}  // namespace lazuli::desugar
