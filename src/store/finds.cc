#include "store/finds.h"

#include <cstdint>
#include <tuple>
#include <utility>

namespace lazuli::store {
namespace {

// Of two records of one search, the better is less.
auto shortfall(const SearchSoFar& search) {
  return std::tuple(!search.has_best_cost(), search.best_cost(), !search.has_best(),
                    !search.has_lower_bound(), ~search.lower_bound());
}

bool has_search_of_main(const Stats& stats) {
  return stats.has_search() && stats.search().driver() == SearchSoFar::MAIN;
}

// Only `main`'s own searches come in an order. One that it made there may be a spark's here.
bool is_ahead(const Stats& other, const Stats& stats) {
  if (!has_search_of_main(other) || other.searches_ended() < stats.searches_ended()) return false;
  if (!has_search_of_main(stats))
    return !stats.has_search() || stats.search().driver() == SearchSoFar::ATTEMPT;
  return other.searches_ended() > stats.searches_ended() ||
         shortfall(other.search()) < shortfall(stats.search());
}

}  // namespace

Stats finds_of(const Stats& stats) {
  Stats finds;
  if (stats.has_search()) *finds.mutable_search() = stats.search();
  finds.set_searches_ended(stats.searches_ended());
  keep_later_find(stats, finds);
  return finds;
}

void keep_later_find(const Stats& other, Stats& stats) {
  if (std::pair(other.finds(), other.has_found()) <= std::pair(stats.finds(), stats.has_found())) return;
  stats.set_finds(other.finds());
  other.has_found() ? stats.set_found(other.found()) : stats.clear_found();
}

void keep_finds(const Stats& other, Stats& stats) {
  keep_later_find(other, stats);
  if (!is_ahead(other, stats)) return;
  *stats.mutable_search() = other.search();
  stats.set_searches_ended(other.searches_ended());
}

}  // namespace lazuli::store
