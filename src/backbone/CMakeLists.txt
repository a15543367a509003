voxcast_add_module(backbone PUBLIC voxcast_cluster voxcast_delivery
                   TEST voxcast_encoder voxcast_relay)
