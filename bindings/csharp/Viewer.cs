using System;
using System.Runtime.InteropServices;
using static Voxcast.NativeMethods;

namespace Voxcast
{
    /// <summary>
    /// Watches a live show. Different methods may run concurrently, except GetFrame(), CopyPoints() and GetPoint(),
    /// which belong on one thread. Dispose() is safe at any time; later calls throw ObjectDisposedException.
    /// </summary>
    public sealed class Viewer : IDisposable
    {
        public const int AudioSampleRateHz = 48000;
        public const int AudioChannelCount = 2;

        readonly ViewerHandle handle;
        readonly byte[] cueBytes = new byte[CueSize];
        Frame currentFrame;

        /// <summary>Returns before the viewer is admitted, and throws VoxcastException for an invalid argument.</summary>
        /// <param name="relayAddresses">"HOST:PORT", or several separated by commas.</param>
        /// <param name="caCertificatePem">The contents of the cluster's ca.crt.</param>
        /// <param name="ticket">The viewer's ticket.</param>
        /// <param name="stage">Null selects the first stage that the ticket allows; ended ones come last.</param>
        /// <param name="transport">By default UDP, or WebSocket while UDP is blocked.</param>
        public Viewer(string relayAddresses, string caCertificatePem, string ticket, string stage = null,
                      Transport transport = Transport.Automatic)
        {
            GCHandle[] texts = Array.ConvertAll(new[] { relayAddresses, caCertificatePem, ticket, stage },
                                                text => GCHandle.Alloc(EncodeText(text), GCHandleType.Pinned));
            try
            {
                var options = new Options
                {
                    RelayAddresses = texts[0].AddrOfPinnedObject(),
                    CaCertificatePem = texts[1].AddrOfPinnedObject(),
                    Ticket = texts[2].AddrOfPinnedObject(),
                    Stage = texts[3].AddrOfPinnedObject(),
                    Transport = transport,
                };
                IntPtr viewer;
                CheckResult(voxcast_viewer_connect(ref options, out viewer));
                handle = new ViewerHandle(viewer);
            }
            finally
            {
                foreach (GCHandle text in texts) text.Free();
            }
        }

        public void Dispose() => handle.Dispose();

        /// <summary>Reads the clock of GetFrame() and PullAudio(), in microseconds.</summary>
        public static long GetTimeUs() => voxcast_get_time_us();

        /// <summary>
        /// Selects the frame to show at displayTimeUs, where 0 means now. Returns true for a new frame, whose points
        /// need uploading. Call it for every refresh of the display.
        /// </summary>
        public bool GetFrame(long displayTimeUs, out Frame frame)
        {
            bool isNew = voxcast_viewer_get_frame(handle, displayTimeUs, out frame) != 0;
            currentFrame = frame;
            return isNew;
        }

        /// <summary>Takes the next cue of the frames up to the selected one. Call it after GetFrame(), until it is false.</summary>
        public bool PollCue(out Cue cue)
        {
            cue = default(Cue);
            if (voxcast_viewer_poll_cue(handle, cueBytes) == 0) return false;
            cue.CaptureTimeUs = BitConverter.ToInt64(cueBytes, 0);
            cue.EndTimeUs = BitConverter.ToInt64(cueBytes, CueEndTimeOffset);
            cue.IsReplaced = BitConverter.ToInt32(cueBytes, CueFlagOffset) != 0;
            cue.Channel = DecodeText(cueBytes, CueChannelOffset);
            cue.Text = DecodeText(cueBytes, CueTextOffset);
            return true;
        }

        /// <summary>Copies the selected frame's points, Point.Size bytes each. Replaces a null or short buffer.</summary>
        public void CopyPoints(ref byte[] buffer)
        {
            int size = currentFrame.PointCount * Point.Size;
            if (buffer == null || buffer.Length < size) buffer = new byte[2 * size];
            bool isReferenced = false;
            try
            {
                handle.DangerousAddRef(ref isReferenced);
                if (size > 0) Marshal.Copy(currentFrame.Points, buffer, 0, size);
            }
            finally
            {
                if (isReferenced) handle.DangerousRelease();
            }
        }

        /// <summary>Returns one point of the selected frame. CopyPoints() is much faster for all of them.</summary>
        public Point GetPoint(int index)
        {
            if (index < 0 || index >= currentFrame.PointCount)
                throw new ArgumentOutOfRangeException(nameof(index), index, $"PointCount is {currentFrame.PointCount}");
            bool isReferenced = false;
            try
            {
                handle.DangerousAddRef(ref isReferenced);
                return Marshal.PtrToStructure<Point>(currentFrame.Points + index * Point.Size);
            }
            finally
            {
                if (isReferenced) handle.DangerousRelease();
            }
        }

        /// <summary>
        /// Fills samples with interleaved stereo, whose first sample is heard at outputTimeUs. Returns its capture
        /// time, or -1 if it wrote silence for lack of audio.
        /// </summary>
        public long PullAudio(long outputTimeUs, float[] samples) =>
            voxcast_viewer_pull_audio(handle, outputTimeUs, samples, (UIntPtr)(samples.Length / AudioChannelCount));

        public void SwitchStage(string stage) => CheckResult(voxcast_viewer_switch_stage(handle, EncodeText(stage)));

        /// <summary>Leaves the live show, and plays its recording from the second that is offsetUs from origin.</summary>
        public void Seek(TimelineOrigin origin, long offsetUs) => CheckResult(voxcast_viewer_seek(handle, origin, offsetUs));

        /// <summary>Pausing a live viewer leaves the live show; resuming plays on from the recording.</summary>
        public void SetPaused(bool isPaused) => voxcast_viewer_set_paused(handle, isPaused ? 1 : 0);

        public void GoLive() => voxcast_viewer_go_live(handle);

        public Timeline GetTimeline()
        {
            Timeline timeline;
            voxcast_viewer_get_timeline(handle, out timeline);
            return timeline;
        }

        /// <summary>Moves the detail to where the viewer looks. Returns false for an invalid pose, which counts as none.</summary>
        public bool SetHeadPose(HeadPose pose) => voxcast_viewer_set_head_pose(handle, ref pose) == Result.Ok;

        public void ClearHeadPose() => voxcast_viewer_set_head_pose(handle, IntPtr.Zero);

        /// <summary>0 removes the limit.</summary>
        public void SetBandwidthLimit(double megabitsPerSecond) =>
            voxcast_viewer_set_bandwidth_limit(handle, megabitsPerSecond);

        /// <summary>0 removes the limit.</summary>
        public void SetMaxPointCount(uint pointCount) => voxcast_viewer_set_max_point_count(handle, pointCount);

        /// <summary>0 selects the default: half of the cores, from 1 to 3. At most 6 are used.</summary>
        public void SetDecodeThreadCount(uint threadCount) =>
            voxcast_viewer_set_decode_thread_count(handle, threadCount);

        /// <summary>Unlike the C function, it allocates, so keep it off the audio thread.</summary>
        public ViewerStatus GetStatus()
        {
            ViewerStatus status;
            voxcast_viewer_get_status(handle, out status);
            return status;
        }

        /// <summary>Identifies the refusal that LastError describes, such as "ticket_expired", or returns "".</summary>
        public string GetRefusalCause() => DecodeText(voxcast_viewer_get_refusal_cause(handle));

        /// <summary>Returns the stages that the ticket allows.</summary>
        public Stage[] ListStages()
        {
            var stages = new Stage[0];
            while (true)
            {
                int stageCount = (int)voxcast_viewer_list_stages(handle, stages, (UIntPtr)stages.Length);
                if (stageCount == stages.Length) return stages;
                stages = new Stage[stageCount];
            }
        }
    }
}
