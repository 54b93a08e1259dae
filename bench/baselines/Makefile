# x86-64-v3 is what Lazuli needs too. `make OUT=DIR` builds elsewhere.
OUT ?= ../../build/baselines
CXXFLAGS ?= -std=c++20 -O3 -march=x86-64-v3 -Wall -Wextra
PLAIN = queens semigroups clique sat tardy alignment visited protocol bchomp queens_literal semigroups_literal
MPI = $(basename $(wildcard *_mpi.cc))

plain: $(PLAIN:%=$(OUT)/%)
mpi: $(MPI:%=$(OUT)/%)

$(OUT)/%_mpi: %_mpi.cc $(wildcard *.h) | $(OUT)
	mpicxx $(CXXFLAGS) -DOMPI_SKIP_MPICXX $< -o $@
$(OUT)/%_literal: %.cc $(wildcard *.h) | $(OUT)
	$(CXX) $(CXXFLAGS) -DLITERAL $< -o $@
$(OUT)/%: searches/%.cc searches/common.h | $(OUT)
	$(CXX) $(CXXFLAGS) $< -o $@
$(OUT)/%: %.cc $(wildcard *.h) | $(OUT)
	$(CXX) $(CXXFLAGS) $< -o $@
$(OUT):
	mkdir -p $@
.PHONY: plain mpi
