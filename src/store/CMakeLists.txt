find_package(SQLite3 REQUIRED)
lazuli_component(store lazuli_base lazuli_syntax lazuli_packages lazuli_net SQLite::SQLite3)
