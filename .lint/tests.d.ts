// What the browser tests' scripts add to a page, and use of Chromium's own.

/// <reference path="rivals.d.ts" />

declare const player: Player | null;
declare const video: HTMLVideoElement | null | undefined;

interface Window { expected?(error: Event): boolean }
interface HTMLVideoElement { webkitAudioDecodedByteCount: number; webkitVideoDecodedByteCount: number }
