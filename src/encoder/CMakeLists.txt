voxcast_add_module(encoder PUBLIC voxcast_relay voxcast_rig voxcast_fusion
                   PRIVATE voxcast_runtime TEST voxcast_scenario)
