voxcast_add_module(operator PUBLIC voxcast_node PRIVATE fmt::fmt spdlog::spdlog)
