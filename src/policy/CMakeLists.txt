lazuli_component(policy lazuli_base)
