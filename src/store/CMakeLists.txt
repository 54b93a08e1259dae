find_package(SQLite3 REQUIRED)
find_library(ZSTD_LIBRARY zstd REQUIRED)
lazuli_component(store lazuli_base lazuli_syntax lazuli_packages lazuli_net SQLite::SQLite3 ${ZSTD_LIBRARY})
