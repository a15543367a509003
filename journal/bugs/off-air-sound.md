# Sound from a hold played after it

CLIENT-4; found by an independent tester (a model) of the clients and inputs.

- **Symptom.** With `audio_delay_ms = 500`, a writer that started after `stage live` was preceded by the last 500 ms of off-air
  sound.
- **Cause.** The delay line advanced only with input. The PCM queue and the resampler likewise kept up to 23 ms through any gap.
- **Fix.** The delay line advances with the capture time, also across a pause of the rig, and knows which samples have a signal.
  The PCM source drops what it holds from before a gap of 200 ms.
- **Cost and limits.** None known.
- **Test.** `RigSubscriberTest.DelayedAudioIsSentOnTimeWhenItsSourceStopsAndNeverLater`,
  `PcmPipeTest.NextWriterDoesNotPlayTheRestOfTheLastOne`. The tester's script passes.
