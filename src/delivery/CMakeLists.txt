voxcast_add_module(delivery PUBLIC voxcast_codec voxcast_protocol PRIVATE PkgConfig::hwy
                   TEST PkgConfig::hwy)
