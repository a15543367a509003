voxcast_add_module(archive PUBLIC voxcast_backbone voxcast_codec voxcast_control voxcast_runtime
                          voxcast_timeshift
                   PRIVATE voxcast_formats fmt::fmt PkgConfig::xxhash)
