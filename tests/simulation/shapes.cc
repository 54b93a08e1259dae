#include "simulation/shapes.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/error.h"
#include "table/service.h"

namespace lazuli::simulation {
namespace {

constexpr size_t kAmpleKib = 16 << 10;

struct Line {
  std::string_view folder;  // Of a workload, or else "shapes", "state", "idioms" or "tangle".
  std::string_view arguments;
  int length = 1;
  size_t memory_kib = kAmpleKib;
};

constexpr std::array kLines{
    Line{"queens", "7 3"},
    Line{"queens", "8 3", 4},
    Line{"semigroups", "11 10"},
    Line{"sat", "20 80 2 8"},
    Line{"prover", "30 2 1"},
    Line{"prover", "check 30 2 1 4"},
    Line{"prover", "check 144 2 1 12", 3},
    Line{"schedules", "6 1 2 1 2 2"},
    Line{"clique", "count 24 50 4 1 2"},
    Line{"clique", "first 40 50 7 1 2"},
    Line{"clique", "chain 24 50 5 1 2 3"},
    Line{"memo", "24 6 10 3 1"},
    Line{"bigheap", "120 4 1"},
    Line{"bigheap", "1200 4 1", 8},
    Line{"bigheap", "frontier 6 3 1"},
    Line{"cayley", "6 2 7 6 1", 4},
    Line{"bcayley", "5 2 4 5 1", 4},
    Line{"folding", "9 5 1", 2},
    Line{"pfib", "19"},
    Line{"longlist", "forced 600 4 4 1"},
    Line{"longlist", "forced 12000 3 4 1", 4},
    Line{"longlist", "lazy 600 4 4 1"},
    Line{"longlist", "spine 300 4 4 1"},
    Line{"longlist", "peek 600 4 4 1"},
    Line{"dag", "100 8 600 1"},
    Line{"badsparks", "2000 10 1"},
    Line{"badsparks", "held 2000 10 1"},
    Line{"countdown", "765 3 7 10 25"},
    Line{"polyomino", "5 4"},
    Line{"typable", "3 2 5"},
    Line{"lifetimes", "rings 4 4", 2},
    Line{"lifetimes", "tables 2 4", 8},
    Line{"shapes", "hot"},
    Line{"shapes", "top"},
    Line{"shapes", "closures"},
    Line{"shapes", "knot"},
    Line{"shapes", "matrix 12"},
    Line{"shapes", "matrix 30", 3},
    Line{"shapes", "relay 1 8", 2},
    Line{"shapes", "relay 3 5", 3},
    Line{"shapes", "deferred 1 6", 3},
    Line{"shapes", "deferred 3 4", 4},
    Line{"shapes", "stream 8000", 8, 256},
    Line{"shapes", "stream 12000", 8, 224},
    Line{"tangle", "945215 6 4 20 300", 3},
    Line{"tangle", "827036 3 5 600 600", 3},
    Line{"shapes", "crumbs 3000 5000", 8},
    Line{"shapes", "crumbs 3000 700", 8},
    Line{"shapes", "scouted 200", 8},
    Line{"shapes", "trie", 2},
    Line{"shapes", "trie hot", 8},
    Line{"shapes", "trie warm hot", 8},
    Line{"shapes", "trie error", 8},
    Line{"shapes", "trie loop", 8},
    Line{"shapes", "twins 150", 6},
    Line{"shapes", "game 4", 4},
    Line{"shapes", "grafted 5", 4},
    Line{"kalah", "4 4 1", 3},
    Line{"shapes", "cells array 400", 3},
    Line{"shapes", "cells array 300 hot", 8},
    Line{"shapes", "cells map 200", 3},
    Line{"shapes", "cells map 120 hot", 8},
    Line{"shapes", "index 1500", 3},
    Line{"shapes", "index 12000 hot", 8},
    Line{"shapes", "distant", 4},
    Line{"shapes", "late", 8},
    Line{"memotrie", "120 10", 2},
    Line{"levels", "6 20", 2},
    Line{"share", "ring 1 300 10", 4},
    Line{"state", "1 4 12 20 3000", 2},
    Line{"state", "4 3 6 3000 3000", 4},
    Line{"shapes", "error"},
    Line{"shapes", "loop"},
};

constexpr std::array kIdioms{
    Line{"idioms", "chains map 15", 8},         Line{"idioms", "chains array 15", 8},
    Line{"idioms", "chains trie 15", 8},        Line{"idioms", "lookups 20", 8},
    Line{"idioms", "diagnoses map needed", 8},  Line{"idioms", "diagnoses array unneeded", 8},
    Line{"idioms", "diagnoses trie needed", 8}, Line{"idioms", "rules shared 300", 8},
    Line{"idioms", "rules returned 8", 4},      Line{"idioms", "pairs 12", 4},
    Line{"idioms", "selectors 6", 4},           Line{"idioms", "references 8", 4},
    Line{"idioms", "lookalikes 3", 4},
};

constexpr std::array kTables{
    Line{"tables", "levels 600", 8},     Line{"tables", "path 200", 8},  Line{"tables", "rounds 200", 8},
    Line{"tables", "burst 400", 4},      Line{"tables", "lists 200", 4}, Line{"tables", "shapes 40", 4},
    Line{"tables", "joins 40", 8},       Line{"tables", "sparks 30", 8}, Line{"tables", "nested 30", 8},
    Line{"tables", "state 40", 4},       Line{"tables", "search 12", 8}, Line{"tables", "error 60", 4},
    Line{"tables", "unneeded 40", 4},    Line{"tables", "loop 30", 2},   Line{"tables", "guess 40", 4},
    Line{"tables", "undirected 700", 8}, Line{"tables", "beam 150", 4},
};

constexpr std::array kRegions{
    Line{"regions", "arrays 600", 8},
    Line{"regions", "lists 900", 8},
    Line{"regions", "maps 900", 8},
    Line{"regions", "unboxed 2000", 4},
    Line{"regions", "probes 600", 4},
    Line{"regions", "versions 800", 8},
    Line{"regions", "crumbs 900", 4},
    Line{"regions", "graph 400", 4},
    Line{"regions", "knot 900", 4},
    Line{"regions", "selectors 500", 4},
    Line{"regions", "exits 900", 8},
    Line{"regions", "state 900", 4},
    Line{"regions", "search 700", 4},
    Line{"regions", "error 900", 4},
    Line{"regions", "unneeded 900", 4},
    Line{"regions", "loop 900", 4},
    Line{"regions", "appends 400", 4},
    Line{"regions", "appends-index 400", 4},
    Line{"regions", "appends-endless 400", 4},
    Line{"regions", "appends-unneeded 400", 4},
    Line{"regions", "appends-error 400", 4},
    Line{"regions", "appends-state 400", 4},
    Line{"regions", "appends-knot 400", 4},
};

constexpr std::array kForcing{
    Line{"forcing", "appends 600 30", 4},      Line{"forcing", "sorted 600 30", 4},
    Line{"forcing", "lazy 600 30", 4},         Line{"forcing", "late 600 30", 4},
    Line{"forcing", "selectors 600 30", 4},    Line{"forcing", "state 600 30", 4},
    Line{"forcing", "searches 600 30", 4},     Line{"forcing", "sparking 600 30", 4},
    Line{"forcing", "failing 600 30", 4},      Line{"forcing", "traced 600 30", 4},
    Line{"forcing", "knot 600 30", 4},         Line{"forcing", "rounds 600 30", 4},
    Line{"forcing", "rare-error 600 30", 4},   Line{"forcing", "rare-spin 600 30", 4},
    Line{"forcing", "rare-endless 600 30", 4}, Line{"forcing", "rare-huge 600 30", 4},
    Line{"forcing", "often-error 600 30", 4},  Line{"forcing", "often-loop 600 30", 4},
    Line{"forcing", "often-spin 600 30", 4},   Line{"forcing", "often-hoard 600 30", 4},
    Line{"forcing", "often-trace 600 30", 4},  Line{"forcing", "often-search 600 30", 4},
    Line{"forcing", "often-sparks 600 30", 4}, Line{"forcing", "lazy 3000 60", 8, 512},
};

constexpr std::array kLosses{
    Line{"losses", "rows 8", 4},
    Line{"losses", "kinds 8", 4},
    Line{"losses", "roses 8", 4},
};

constexpr std::array kMemos{
    Line{"memos", "words 40", 8},    Line{"memos", "dense 9", 8},      Line{"memos", "forms 40", 4},
    Line{"memos", "constant 30", 4}, Line{"memos", "hot 12", 8},       Line{"memos", "ladder 12", 8},
    Line{"memos", "sparking 6", 8},  Line{"memos", "private 10", 8},   Line{"memos", "returned 12", 8},
    Line{"memos", "rounds 12", 8},   Line{"memos", "full 24", 8, 256}, Line{"memos", "error 12", 4},
    Line{"memos", "unneeded 30", 4}, Line{"memos", "loop 10", 4},      Line{"memos", "sparked-loop 6", 4},
    Line{"memos", "state 16", 4},    Line{"memos", "selectors 16", 4}, Line{"memos", "levels 600", 4},
};

constexpr std::array kStreams{
    Line{"streams", "whole 6000", 8},        Line{"streams", "buffered 6000", 8},
    Line{"streams", "shared 6000", 8},       Line{"streams", "error 6000", 8},
    Line{"streams", "loop 6000", 8},         Line{"streams", "selectors 6000", 8},
    Line{"streams", "state 6000", 8},        Line{"streams", "search 6000", 8},
    Line{"streams", "unread-error 6000", 8}, Line{"streams", "unread-endless 6000", 8},
    Line{"streams", "unread-huge 6000", 8},
};

constexpr std::array kCharts{
    Line{"charts", "rows 18", 8},
    Line{"charts", "begun 18", 8},
    Line{"charts", "hot 18", 8},
    Line{"charts", "error 18", 8},
};

constexpr std::array kGifts{
    Line{"gifts", "lazy 8", 8},       Line{"gifts", "shared 8", 8},    Line{"gifts", "inside 8", 8},
    Line{"gifts", "kinds 8", 8},      Line{"gifts", "selectors 8", 8}, Line{"gifts", "knot 8", 8},
    Line{"gifts", "state 8", 8},      Line{"gifts", "error 8", 8},     Line{"gifts", "loop 8", 8},
    Line{"gifts", "lazy 11", 8, 160},
};

constexpr std::array kEffects{
    Line{"effects", "main 6 3000", 4},   Line{"effects", "futures 64 3000", 4},
    Line{"effects", "forks 64 3000", 4}, Line{"effects", "mixed 8 3000", 4},
    Line{"effects", "nested 8 3000", 4}, Line{"effects", "pipeline 8 3000", 4},
    Line{"effects", "grid 8 3000", 4},   Line{"effects", "twice 8 3000", 4},
    Line{"effects", "stuck 8 3000", 4},  Line{"effects", "escaped 8 3000", 4},
};

constexpr std::array kAlikes{
    Line{"alikes", "memos 6000", 8},    Line{"alikes", "types 4000", 8},  Line{"alikes", "makers 6000", 8},
    Line{"alikes", "tries 3000", 8},    Line{"alikes", "arrays 3000", 8}, Line{"alikes", "tables 4000", 8},
    Line{"alikes", "searches 1000", 8},
};

constexpr std::array kSearches{
    Line{"tsp", "9 1", 8},        Line{"jobshop", "4 4 2", 8}, Line{"maxclique", "40 70 1", 8},
    Line{"memos", "search 6", 8}, Line{"colours", "9 4", 8},
};

// Programs that run only when they are asked for. Each one's name begins with its group's.
struct Group {
  std::string_view name;
  std::span<const Line> lines;
  bool has_tiny_tables = false;

  [[nodiscard]] std::string name_of(const Line& line) const {
    const std::string own = fmt::format("{} {}", line.folder, line.arguments);
    return own.starts_with(name) ? own : fmt::format("{} {}", name, own);
  }
};

constexpr std::array kGroups{
    Group{"minimise", kSearches}, Group{"streams", kStreams},     Group{"alikes", kAlikes, true},
    Group{"charts", kCharts},     Group{"memos", kMemos, true},   Group{"losses", kLosses},
    Group{"regions", kRegions},   Group{"tables", kTables, true}, Group{"idioms", kIdioms},
    Group{"effects", kEffects},   Group{"gifts", kGifts},         Group{"forcing", kForcing},
};

Group group_for(std::string_view text) {
  const auto found =
      std::ranges::find_if(kGroups, [&](const Group& group) { return text.starts_with(group.name); });
  return found == kGroups.end() ? Group{"", kLines} : *found;
}

std::filesystem::path main_file(std::string_view folder) {
  const std::filesystem::path source(LAZULI_SOURCE_DIR);
  if (folder == "tangle") return source / "tests/promises/Tangle.hs";
  const bool is_here = std::filesystem::is_directory(source / "tests/simulation" / folder);
  return source / (is_here ? "tests/simulation" : "bench/workloads") / folder / "Main.hs";
}

}  // namespace

std::vector<Shape> compile_shapes(std::string_view text) {
  const Group group = group_for(text);
  if (group.has_tiny_tables) table::make_tables_tiny();
  const bool is_whole_name =
      std::ranges::any_of(group.lines, [&](const Line& line) { return group.name_of(line) == text; });
  std::vector<Shape> shapes;
  for (const Line& line : group.lines) {
    std::string name = group.name_of(line);
    if (is_whole_name ? name != text : !absl::StrContains(name, std::string(text))) continue;
    Program program =
        Program::compile(main_file(line.folder), absl::StrSplit(std::string(line.arguments), ' '));
    Answer answer = program.evaluate();
    shapes.push_back({std::move(name), std::move(program), std::move(answer), line.length,
                      line.memory_kib << 10, line.memory_kib == kAmpleKib});
  }
  if (shapes.empty()) throw Error("no shape's name contains '{}'", text);
  return shapes;
}

}  // namespace lazuli::simulation
