voxcast_add_module(rig PUBLIC voxcast_audio voxcast_calibration voxcast_codec voxcast_control voxcast_scene
                   PRIVATE voxcast_formats fmt::fmt Threads::Threads
                   TEST voxcast_formats voxcast_fusion voxcast_runtime)
