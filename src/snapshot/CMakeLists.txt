lazuli_component(snapshot lazuli_sched lazuli_blob)
target_compile_definitions(lazuli_snapshot PRIVATE LAZULI_VERSION="${PROJECT_VERSION}")
target_compile_options(lazuli_snapshot PRIVATE -mpopcnt -mbmi2)
