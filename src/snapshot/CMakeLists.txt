lazuli_component(snapshot lazuli_sched lazuli_blob)
target_compile_options(lazuli_snapshot PRIVATE -mpopcnt -mbmi2)
