lazuli_component(node lazuli_worker nlohmann_json::nlohmann_json)
