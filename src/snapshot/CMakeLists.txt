find_library(ZSTD_LIBRARY zstd REQUIRED)
lazuli_component(snapshot lazuli_sched ${ZSTD_LIBRARY})
target_compile_definitions(lazuli_snapshot PRIVATE LAZULI_VERSION="${PROJECT_VERSION}")
target_compile_options(lazuli_snapshot PRIVATE -mpopcnt -mbmi2)
