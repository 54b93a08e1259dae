find_library(ZSTD_LIBRARY zstd REQUIRED)
lazuli_component(blob lazuli_base ${ZSTD_LIBRARY})
