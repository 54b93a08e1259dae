lazuli_component(table lazuli_heap)
