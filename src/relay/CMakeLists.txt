voxcast_add_module(relay PUBLIC voxcast_timeshift voxcast_backbone Boost::headers PRIVATE PkgConfig::xxhash
                   TEST voxcast_client voxcast_encoder)
