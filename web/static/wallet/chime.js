// A sound and a buzz, for a stallholder who is not looking at the screen.

const signals = {
  good: { pitches: [880, 1320], buzz: [80] },
  warn: { pitches: [520, 520], buzz: [150, 100, 150] },
  bad: { pitches: [300, 220, 160], buzz: [500] },
};
const noteSeconds = 0.14;

let audio;

/** Call this from a tap: a browser lets only a tap switch the sound on. A phone with no sound must still show the verdict. */
export function readyToChime() {
  try {
    if (navigator.audioSession) navigator.audioSession.type = "playback"; // or an iPhone's mute switch silences the till
    (audio ??= new AudioContext()).resume().catch(() => {});
  } catch {
    audio = undefined;
  }
}

export function chime(tone) {
  const { pitches, buzz } = signals[tone];
  navigator.vibrate?.(buzz);
  readyToChime();
  if (!audio) return;
  pitches.forEach((frequency, i) => {
    const start = audio.currentTime + i * noteSeconds;
    const [note, volume] = [new OscillatorNode(audio, { frequency, type: "triangle" }), new GainNode(audio)];
    volume.gain.setValueAtTime(0.5, start).exponentialRampToValueAtTime(0.01, start + noteSeconds);
    note.connect(volume).connect(audio.destination);
    note.start(start);
    note.stop(start + noteSeconds);
  });
}
