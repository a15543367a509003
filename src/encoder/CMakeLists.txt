voxcast_add_module(encoder PUBLIC voxcast_backbone voxcast_rig voxcast_fusion
                   PRIVATE Boost::headers voxcast_runtime TEST voxcast_relay voxcast_scenario)
