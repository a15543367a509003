voxcast_add_module(relay PUBLIC voxcast_backbone Boost::headers TEST voxcast_client voxcast_encoder)
