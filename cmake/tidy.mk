# Runs clang-tidy on each source in src/ whose object is newer than the stamp that its last clean run left.

OBJECTS := $(shell ninja -C $(BUILD) -t inputs lazuli | grep -E '^src/.*\.cc\.o$$' | grep -v /__/)

.PHONY: all
all: $(OBJECTS:%=$(BUILD)/%.tidy)

$(BUILD)/%.tidy: $(BUILD)/% .clang-tidy
	@clang-tidy-22 --quiet --extra-arg=-fno-caret-diagnostics -p $(BUILD) $(shell echo $* | sed -E 's,CMakeFiles/[^/]*/,,; s,\.o$$,,')
	@touch $@
