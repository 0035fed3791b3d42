// What the browser tests' scripts add to a page, and use of Chromium's own.

/// <reference path="rivals.d.ts" />

declare const player: Player | null;
declare const video: HTMLVideoElement | null | undefined;

interface Window {
  expected?(error: Event): boolean;
  layermeshHost?: { play(segment: Handed): void };
  seen?: { Errors: string[] };
  reported: unknown[]; presented: unknown[]; warned: unknown[];
}
interface HTMLVideoElement { webkitAudioDecodedByteCount: number; webkitVideoDecodedByteCount: number }
