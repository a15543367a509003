#pragma once

#include <map>

#include "archive/tiled_frame.h"
#include "codec/frame_units.h"

namespace voxcast {

// Reduces consecutive frames to one form for each slice, so that they decode in order.
class FormSelector {
 public:
  // Uses preferred_form where it is present and decodable after the previous result, and otherwise
  // the other form. The result ends before the first layer with a slice that has neither.
  ArchivedFrame select_forms(const ArchivedFrame& layers, Form preferred_form = Form::Delta);
  StreamId get_previous_stream_id() const { return previous_.frame_id.stream_id; }

 private:
  DecodedUnits previous_;
  DecodedSlices top_rung_{};  // Of the same frame.
};

// A FormSelector for frames with tiles. A tile can refer only to a tile of the previous frame,
// since a decoder keeps no others.
class TiledFormSelector {
 public:
  // A tile of which fewer than two layers decode is omitted.
  TiledFrame select_forms(const TiledFrame& frame, Form preferred_form = Form::Delta);

 private:
  FormSelector base_selector_;
  std::map<StreamId, FormSelector> tile_selectors_;
};

// Returns the layers of tile that decode without a reference, or none if those are fewer than two.
ArchivedFrame select_key_forms(const ArchivedFrame& tile);

// Returns the shortest distance between two frames of one stream, at most segment_duration.
Duration find_min_frame_distance(const Segment& segment);

// Returns segment as the archive stores it: in delta form wherever possible, except for the first
// frame after off-air or missing ones. The on-air part then decodes alone, and a reader can insert
// the frames of a supplement. A tile without a frame is in key form.
Segment select_stored_forms(Segment segment);

}  // namespace voxcast
