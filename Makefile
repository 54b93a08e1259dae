# Each target first installs the Debian packages that it needs and that are missing.
#
#   make           the optimised build: build/bin/lazuli
#   make demo      a search on a local cluster
#   make check     the quick tests: under five minutes on 32 cores
#   make test      every test: about 35 minutes on 8 cores, after the build
#   make sanitize  the unit tests, the simulator and the fuzzers under sanitizers. It wants 32 cores
#   make install   into PREFIX
#   make deb       build/lazuli_VERSION_ARCH.deb
#   make dist      dist/lazuli, a folder that runs on machines without those packages
#   make lint, make format, make fuzz, make bench, make targets, make clean

BUILD ?= build
PREFIX ?= /usr/local
JOBS ?= $(shell nproc)
CMAKE_FLAGS ?=
FUZZ_SECONDS ?= 180
BENCH ?= --size medium queens

BUILD_PACKAGES := clang-19 cmake libabsl-dev libasio-dev libcli11-dev libfmt-dev libgmock-dev libgmp-dev \
  libgtest-dev libprotobuf-dev libseccomp-dev libspdlog-dev libsqlite3-dev libssl-dev libtomlplusplus-dev \
  libutf8proc-dev libxxhash-dev libzstd-dev llvm-19-dev mold ninja-build nlohmann-json3-dev pkgconf \
  prometheus-cpp-dev protobuf-compiler python3 zlib1g-dev libcurl4-openssl-dev libcivetweb-dev cpp wabt
TEST_PACKAGES := btrfs-progs gcc ghc iproute2 mount nftables procps python3-pip python3-pytest python3-pytest-xdist spin \
  chromium chromium-driver python3-selenium \
  lld-19 wasi-libc libclang-rt-19-dev-wasm32 libc++-19-dev-wasm32 libc++abi-19-dev-wasm32
LINT_PACKAGES := clang-format-19 clang-tidy-22 flake8 git mypy shellcheck
SANITIZE_PACKAGES := libclang-rt-19-dev
GHC_PACKAGES := ghc libghc-parallel-dev

NEED := packaging/install-packages
CONFIGURE := cmake -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
  -DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold $(CMAKE_FLAGS)
# No test takes over 40 minutes on 32 cores, and fewer cores get longer.
CTEST := ctest --output-on-failure --no-tests=error --timeout $(shell echo $$((2400 * (31 / $(JOBS) + 1)))) -j $(JOBS)
# What runs under this takes only idle cores, so it does not crowd a test that waits on a real clock.
WHEN_IDLE := nice -n 19 $(shell chrt --idle 0 true 2>/dev/null && echo chrt --idle 0)
COMMA := ,
SOURCES = $(shell git ls-files '*.cc' '*.h')

.PHONY: all configure packages demo test-programs check test install deb dist lint lint-format lint-python lint-types \
  lint-includes lint-shell lint-tidy format sanitize sanitize-address sanitize-threads fuzz bench targets clean
.NOTPARALLEL:

all: configure
	ninja -C $(BUILD) -j $(JOBS) lazuli

configure:
	@$(NEED) $(BUILD_PACKAGES)
	@test -f $(BUILD)/build.ninja || $(CONFIGURE) -B $(BUILD)

# All that .ci/run needs.
packages:
	@$(NEED) $(BUILD_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES) $(SANITIZE_PACKAGES)

demo: all
	@echo "Counting the ways to place 15 queens, on a cluster with a thread for each core:"
	@env -u LAZULI_CLUSTER $(BUILD)/bin/lazuli run bench/workloads/queens/Main.hs -- 15 4

test-programs: configure
	@$(NEED) $(TEST_PACKAGES)
	ninja -C $(BUILD) -j $(JOBS)

check: test-programs
	$(CTEST) --test-dir $(BUILD) -L quick

test: test-programs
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

lint: configure
	@$(NEED) $(LINT_PACKAGES)
	@$(MAKE) --no-print-directory --keep-going lint-format lint-python lint-types lint-includes lint-shell lint-tidy

lint-format:
	@clang-format-19 --dry-run --Werror $(SOURCES)

lint-python:
	/usr/bin/python3 -m flake8
	! git grep -nE 'pytest\.(mark\.)?(skip|importorskip|xfail)' -- '*.py' ':!tests/cluster/known_bugs.py'

lint-types:
	.ci/check-types

lint-includes:
	.ci/check-includes

lint-shell:
	shellcheck .ci/run .ci/check-types .ci/check-includes $(NEED) packaging/postinst packaging/prerm packaging/nodes.sbatch

# A file that has passed is checked again only once the build has compiled it again.
lint-tidy: all
	$(WHEN_IDLE) $(MAKE) --no-print-directory --keep-going -j $(JOBS) -f cmake/tidy.mk BUILD=$(BUILD)

format:
	@$(NEED) clang-format-19 git
	@clang-format-19 -i $(SOURCES)

# sanitized FOLDER-SUFFIX, SANITIZERS, COMPONENTS, MORE TARGETS, MORE TESTS: runs those components' unit tests. The long
# searches over seeds are left to `make test`.
define sanitized
	@$(NEED) $(BUILD_PACKAGES) $(SANITIZE_PACKAGES)
	test -f $(BUILD)-$(1)/build.ninja || $(CONFIGURE) -B $(BUILD)-$(1) -DLAZULI_SANITIZE=$(2)
	$(WHEN_IDLE) ninja -C $(BUILD)-$(1) -j $(JOBS) $(addsuffix _test,$(3)) $(4)
	export GTEST_FILTER='-*BrokenRule*' LAZULI_STORE_SEEDS=5; \
	tests='--test-dir $(BUILD)-$(1) -R ^unit[.]($(subst $() ,|,$(strip $(3))))($$|[.])$(5)'; set -f; \
	$(WHEN_IDLE) setarch -R $(CTEST) $$tests -LE real_time; status=$$?; \
	setarch -R $(CTEST) $$tests -L real_time && exit $$status
endef

sanitize: sanitize-address sanitize-threads

sanitize-address:
	$(call sanitized,asan,address$(COMMA)undefined,$(notdir $(wildcard tests/unit/*)),fuzzers simulate,|^fuzz[.]|^simulation$$)

# ThreadSanitizer is for the components that start threads. It cannot follow generated code.
sanitize-threads:
	$(call sanitized,tsan,thread,code heap machine net worker node store replica,codegen_test)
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

targets: test-programs
	bench/targets.py --build $(BUILD) --jobs $(JOBS)

clean:
	rm -rf $(BUILD) $(BUILD)-asan $(BUILD)-tsan $(BUILD)-fuzz $(BUILD)-logs dist
