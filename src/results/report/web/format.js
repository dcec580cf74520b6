/** @param {number} value */
export const figures = (value) => value.toLocaleString('en', {maximumSignificantDigits: 3});

/**
 * Such as "19.5 M", or with a unit "1.2 GB".
 * @param {number} value
 */
export function scaled(value, unit = '') {
  const power = Math.min(4, Math.max(0, Math.floor(Math.log10(Math.abs(value) || 1) / 3)));
  return `${figures(value / 1000 ** power)} ${['', 'k', 'M', 'G', 'T'][power]}${unit}`.trim();
}

/** @param {number} nanoseconds */
export function span(nanoseconds) {
  if (nanoseconds < 1e6) return `${figures(nanoseconds / 1e3)} µs`;
  return nanoseconds < 1e9 ? `${figures(nanoseconds / 1e6)} ms` : `${figures(nanoseconds / 1e9)} s`;
}

/**
 * To the nearest, as the command prints it, but 100% only for the whole.
 * @param {number} part
 * @param {number} whole
 */
export function percent(part, whole) {
  if (whole === 0) return '–';
  const share = 100 * part / whole;
  if (share < 1) return `${figures(share)}%`;
  return `${Math.min(Math.round(share * 100), part < whole ? 9999 : Infinity) / 100}%`;
}

/** @param {Values} values */
export const sum = (values) => values.reduce((/** @type {number} */ total, value) => total + (value ?? 0), 0);
