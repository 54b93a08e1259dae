find_package(CLI11 REQUIRED)
find_package(civetweb CONFIG REQUIRED)
find_package(prometheus-cpp CONFIG REQUIRED)
lazuli_component(cli lazuli_machine lazuli_syntax lazuli_store lazuli_node lazuli_replica CLI11::CLI11
                 nlohmann_json::nlohmann_json prometheus-cpp::pull civetweb::civetweb)

add_executable(lazuli main.cc)
target_compile_definitions(lazuli PRIVATE LAZULI_VERSION="${PROJECT_VERSION}")
target_link_libraries(lazuli PRIVATE lazuli_cli)
# A thousand nodes each pay in time and memory for every library that is loaded.
target_link_options(lazuli PRIVATE -Wl,--as-needed)
add_dependencies(lazuli lazuli-compile)
