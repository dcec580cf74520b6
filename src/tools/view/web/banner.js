// The verdict so far, and how far it can be trusted.
import {byId, html, refresh} from 'dom';
import {about, reasons} from 'panels';

/**
 * The run time of the pairs' figures, which stand still from the run's end or a stop.
 * @param {any} summary
 */
export const timeShown = ({time_ns, stopped, duration_ns}) =>
    Math.min(stopped?.time_ns ?? time_ns, duration_ns);

/**
 * Whether those are of the present.
 * @param {State} state
 */
export const isLive = ({stage, disconnected, summary}) =>
    stage === 'running' && !disconnected && summary.time_ns <= timeShown(summary);

/**
 * A word in place of the verdict, a style and an explanation, when the summary is no longer news.
 * @param {State} state
 */
function doubt({stage, summary, awaited, disconnected}) {
  if (stage === 'ended' && !summary.running) return undefined;
  if (stage === 'silent') return ['no answer', 'degraded', 'No host answers. This is what they last said.'];
  if (stage === 'ended')
    return [
      'ended', 'incomplete',
      `It was ${summary.verdict} when last heard. \`skein runs\` has the saved verdict.`
    ];
  if (disconnected)
    return ['disconnected', 'incomplete', 'skein no longer serves this page. This is what it last said.'];
  if (awaited.length > 0)
    return [
      'waiting', 'incomplete',
      `No answer from ${awaited.join(', ')}, where the run may not be over. ` +
          `It was ${summary.verdict} when last heard. \`skein fetch\` gives what the other hosts kept.`
    ];
  return undefined;
}

/**
 * The summary's hosts. One is `up` only if that is news.
 * @param {State} state
 * @returns {any[]}
 */
export function hostsNow(state) {
  const {stage, awaited, summary} = state;
  const isStale = doubt(state) !== undefined && (stage === 'ended' || state.disconnected);
  return summary.hosts.map((/** @type {any} */ host) => {
    if (host.state !== 'up') return host;
    if (stage === 'silent' || awaited.includes(host.name)) return {...host, state: 'no answer'};
    return isStale ? {...host, state: 'unknown'} : host;
  });
}

/**
 * What goes before the run's time.
 * @type {(state: State, isPastEnd: boolean) => string}
 */
function doing({stage, awaited, disconnected}, isPastEnd) {
  if (stage === 'ended') return 'ended at ';
  if (stage === 'silent' || disconnected) return 'last heard at ';
  if (awaited.length > 0) return `waiting for ${awaited.join(', ')} · `;
  if (stage === 'saving') return 'saving · ';
  return isPastEnd ? 'draining and saving · ' : '';
}

/** @param {State} state With a summary. */
export function showBanner(state) {
  const {summary} = state;
  const [word, style, explanation] = doubt(state) ?? [summary.verdict, summary.verdict];
  const name = summary.name || summary.run;
  const time_ns = timeShown(summary);
  document.title = `${name}: ${word}`;
  byId('banner').className = style;
  byId('progress').style.width = `${100 * time_ns / summary.duration_ns}%`;
  const texts = {
    verdict: word,
    name,
    about: about(summary),
    clock: doing(state, summary.time_ns > time_ns) +
        `${(time_ns / 1e9).toFixed(1)} of ${summary.duration_ns / 1e9} s`,
  };
  for (const [id, text] of Object.entries(texts)) refresh(byId(id), new Text(text));
  const down =
      state.down.length > 0 && `${isLive(state) ? 'down' : 'last seen down'}: ${state.down.join(', ')}`;
  const news = [explanation, down].flatMap((text) => text ? [html('li', {}, text)] : []);
  refresh(byId('reasons'), ...news, ...reasons(summary));
}
