/** The public interface of the voxcast-player package. */
export { joinShow, playRecording, type RecordingOptions, type ShowOptions } from "./join_show";
export { PlayerError, type PlayerErrorCause } from "./player_error";
export type { FrameReport, Player, PlayerEvents, PlayerStatus } from "./player";
export type { Cue, StageState, ViewerState } from "../messages";
