# Each target first installs the Debian packages that it needs and that are missing.
#
#   make           the optimised build: build/bin/lazuli
#   make demo      a search on a local cluster
#   make test      every test
#   make install   into PREFIX
#   make deb       build/lazuli_VERSION_ARCH.deb
#   make dist      dist/lazuli, a folder that runs on machines without those packages
#   make lint, make format, make sanitize, make fuzz, make bench, make clean

BUILD ?= build
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
FUZZ_SECONDS ?= 180
BENCH ?= --size medium queens

BUILD_PACKAGES := clang-19 cmake libabsl-dev libasio-dev libcli11-dev libfmt-dev libgmock-dev libgmp-dev \
  libgtest-dev libprotobuf-dev libseccomp-dev libspdlog-dev libsqlite3-dev libssl-dev libtomlplusplus-dev \
  libutf8proc-dev libxxhash-dev libzstd-dev llvm-19-dev mold ninja-build nlohmann-json3-dev pkgconf \
  prometheus-cpp-dev protobuf-compiler python3 zlib1g-dev libcurl4-openssl-dev libcivetweb-dev cpp
TEST_PACKAGES := btrfs-progs gcc ghc iproute2 mount nftables procps python3-pytest python3-pytest-xdist spin
LINT_PACKAGES := clang-format-19 clang-tidy-19 flake8 git mypy shellcheck
SANITIZE_PACKAGES := libclang-rt-19-dev
GHC_PACKAGES := ghc libghc-parallel-dev

NEED := packaging/install-packages
CONFIGURE := cmake -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
  -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold $(CMAKE_FLAGS)
CTEST := ctest --output-on-failure --no-tests=error --timeout 2400 -j $(JOBS)
COMMA := ,
SOURCES = $(shell git ls-files '*.cc' '*.h')

.PHONY: all configure demo test install deb dist lint format sanitize fuzz bench clean
.NOTPARALLEL:

all: configure
	ninja -C $(BUILD) -j $(JOBS) lazuli

configure:
	@$(NEED) $(BUILD_PACKAGES)
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -B $(BUILD)

demo: all
	@echo "Counting the ways to place 15 queens, on a cluster with a thread for each core:"
	@env -u LAZULI_CLUSTER $(BUILD)/bin/lazuli run bench/workloads/queens/Main.hs -- 15 4

test: configure
	@$(NEED) $(TEST_PACKAGES)
	ninja -C $(BUILD) -j $(JOBS)
	$(CTEST) --test-dir $(BUILD)

install: all
	cmake --install $(BUILD) --prefix $(PREFIX)

deb: all
	@$(NEED) dpkg-dev file
	cd $(BUILD) && cpack -G DEB

dist: all
	rm -rf dist/lazuli
	cmake --install $(BUILD) --prefix dist/lazuli --strip
	cmake --install $(BUILD) --prefix dist/lazuli --component libraries

lint: all
	@$(NEED) $(LINT_PACKAGES)
	@clang-format-19 --dry-run --Werror $(SOURCES)
	/usr/bin/python3 -m flake8
	.ci/check-types
	.ci/check-includes
	! git grep -nE 'pytest\.(mark\.)?(skip|importorskip|xfail)' -- '*.py' ':!tests/cluster/known_bugs.py'
	shellcheck .ci/run .ci/check-types .ci/check-includes $(NEED) packaging/postinst packaging/prerm packaging/nodes.sbatch
	run-clang-tidy-19 -quiet -j $(JOBS) -p $(BUILD) '^$(CURDIR)/src/.*\.cc$$'

format:
	@$(NEED) clang-format-19 git
	@clang-format-19 -i $(SOURCES)

# sanitized FOLDER-SUFFIX, SANITIZERS, COMPONENTS: runs those components' unit tests. The long searches over seeds
# are left to `make test`.
define sanitized
	test -f $(BUILD)-$(1)/build.ninja || $(CONFIGURE) -B $(BUILD)-$(1) -DLAZULI_SANITIZE=$(2)
	ninja -C $(BUILD)-$(1) -j $(JOBS) $(addsuffix _test,$(3))
	GTEST_FILTER='-*BrokenRule*' LAZULI_STORE_SEEDS=5 setarch -R $(CTEST) --test-dir $(BUILD)-$(1) -R '^unit\.($(subst $() ,|,$(3)))($$|\.)'
endef

# ThreadSanitizer is for the components that start threads. It cannot follow generated code.
sanitize:
	@$(NEED) $(BUILD_PACKAGES) $(SANITIZE_PACKAGES)
	$(call sanitized,asan,address$(COMMA)undefined,$(notdir $(wildcard tests/unit/*)))
	ninja -C $(BUILD)-asan -j $(JOBS) fuzzers simulate
	setarch -R $(CTEST) --test-dir $(BUILD)-asan -R '^(fuzz\.|simulation$$)'
	$(call sanitized,tsan,thread,code heap machine $(notdir $(wildcard tests/unit/net tests/unit/worker tests/unit/node tests/unit/store tests/unit/replica)))
	ninja -C $(BUILD)-tsan -j $(JOBS) codegen_test
	setarch -R $(BUILD)-tsan/bin/codegen_test --gtest_filter='Threads.*'

# Every fuzzer at once, guided by coverage. Corpora and findings stay in $(BUILD)-fuzz.
fuzz:
	@$(NEED) $(BUILD_PACKAGES) $(SANITIZE_PACKAGES)
	test -f $(BUILD)-fuzz/build.ninja || $(CONFIGURE) -B $(BUILD)-fuzz -DLAZULI_SANITIZE=address,undefined,fuzzer-no-link
	ninja -C $(BUILD)-fuzz -j $(JOBS) fuzzers
	cd $(BUILD)-fuzz && ls bin | grep '_fuzz$$' | xargs -P $(JOBS) -I % sh -c \
	  'mkdir -p %-corpus && setarch -R bin/% -keep_seed=1 -timeout=60 -max_total_time=$(FUZZ_SECONDS) -verbosity=0 %-corpus'

bench: all
	@$(NEED) $(GHC_PACKAGES)
	bench/run.py --lazuli $(BUILD)/bin/lazuli $(BENCH)

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan $(BUILD)-fuzz dist
