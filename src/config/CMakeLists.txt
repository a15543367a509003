voxcast_add_module(config PUBLIC voxcast_control PRIVATE voxcast_runtime fmt::fmt
                   tomlplusplus::tomlplusplus)
