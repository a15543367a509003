#pragma once

#include "harness/scenario/plan/plan.h"

// The last two steps of make_plan().
namespace voxcast {

// Draws the viewers, their sessions and their links.
void add_audience(Plan& plan);
// Copies each event that addresses viewers into the plans of its viewers and their links.
void add_viewer_events(Plan& plan);

}  // namespace voxcast
