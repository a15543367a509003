voxcast_add_module(backbone PUBLIC voxcast_control voxcast_delivery voxcast_timing
                   TEST voxcast_encoder voxcast_relay)
