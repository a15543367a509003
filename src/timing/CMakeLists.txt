# The client core, which also compiles to WebAssembly, uses frame_sampling.h and layer_age_log.h.
voxcast_add_module(timing PUBLIC voxcast_codec voxcast_control voxcast_protocol voxcast_runtime
                   PRIVATE nlohmann_json::nlohmann_json)
