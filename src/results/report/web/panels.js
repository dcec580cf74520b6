// The figures and tables that come from the summary.
import {html, table} from 'dom';
import {figures, percent, scaled, span, sum} from 'format';

const BUSIEST_LISTED = 8;

/** @param {any} summary */
export function headline({nodes, synthetic, real, releases, handovers, offline, exact_check}) {
  const expired = real.expired > 0 ? `; ${scaled(real.expired)} out of TTL` : '';
  const rough = real.rough > 0 ? `; ${scaled(real.rough)} rough` : '';
  const tiles = [
    ['Satellites', nodes.satellites.toLocaleString('en'), `and ${scaled(nodes.terminals)} terminals`],
    [
      'Synthetic packets', scaled(synthetic.offered),
      synthetic.mixed ?
          'of which some were sampled' :
          synthetic.offered > 0 ?
          `${percent(synthetic.delivered, synthetic.offered)} delivered${
              synthetic.mean_delay_ns === null ? '' : `, in ${span(synthetic.mean_delay_ns)}`}` :
                                                 'none'
    ],
    [
      'Real packets', scaled(real.offered),
      real.offered > 0 ? `${percent(real.delivered, real.offered)} delivered${expired}${rough}` : 'none'
    ],
    // The percentile is known only once the hosts' records are merged.
    real.error_p99_ns === null ?
        [
          'Late real packets', percent(real.late, real.delivered + real.late_drops),
          `${scaled(real.late)} over 1 ms late`
        ] :
        [
          'Emulator error, p99', real.delivered > 0 ? span(real.error_p99_ns) : '–',
          `${scaled(real.late)} real packets late`
        ],
    [
      'Late releases', offline ? '–' : percent(releases.late, releases.total),
      `of ${scaled(releases.total)}; worst ${span(releases.max_late_ns)}`
    ],
    ['Handovers', scaled(handovers.total), `${scaled(handovers.cross_host)} across hosts`],
  ];
  if (exact_check?.pairs > 0) {
    tiles.push([
      'Off the exact model', span(exact_check.most_delay_off_ns),
      `and ${figures(100 * exact_check.most_loss_off)} points of loss, at most`
    ]);
  }
  return tiles.map(
      ([label, value, note]) =>
          html('div', {}, html('span', {}, label), html('b', {}, value), html('span', {}, note)));
}

/**
 * Such as "run 20260314-091526-5f2c01 · 60 s · seed 1".
 * @param {any} summary
 */
export function about(summary) {
  const facts = [
    `run ${summary.run}`,
    summary.start_unix_ns > 0 &&
        `${new Date(summary.start_unix_ns / 1e6).toISOString().slice(0, 19).replace('T', ' ')} UTC`,
    summary.duration_ns > 0 && span(summary.duration_ns),
    summary.stopped && `stopped at ${span(summary.stopped.time_ns)}`,
    summary.offline && 'offline',
    ...Object.entries(summary.background ?? {})
        .map(
            ([key, value]) => key.endsWith('_ns') ? `${key.slice(0, -3)} ${span(value)}` : `${key} ${value}`),
    summary.version && `seed ${summary.seed} · skein ${summary.version}`,
  ];
  return facts.filter(Boolean).join(' · ');
}

/**
 * A lost host's `nodes_down` are its satellites, and then its endpoints.
 * @param {any} host
 * @returns {string[]}
 */
export function endpointsDown({nodes_down, endpoints_down, satellites}) {
  if (!satellites) return endpoints_down.map((/** @type {any} */ endpoint) => endpoint.name);
  return nodes_down.slice(sum(satellites.map((/** @type {any} */ run) => run.count)));
}

/** @param {any} summary */
export function reasons(summary) {
  /** @type {any[]} */
  const apps = summary.apps;
  const failures =
      apps.filter((app) => app.failed)
          .map(
              (app) => `application ${app.name} ` +
                  (app.status === null ? 'never started' : app.cause ?? `failed with status ${app.status}`));
  const killed = apps.filter((app) => app.killed).map((app) => `application ${app.name} had to be killed`);
  const unused =
      apps.filter((app) => app.never_started).map((app) => `application ${app.name} never started`);
  const warnings = summary.warnings ?? [];
  /** @type {any[]} */
  const hosts = summary.hosts;
  const lost = hosts.filter((host) => endpointsDown(host).length > 0)
                   .map((host) => `endpoints lost with ${host.name}: ${endpointsDown(host).join(', ')}`);
  const blame = summary.blame ? [summary.blame.text] : [];
  return [...lost, ...summary.reasons, ...blame, ...failures, ...killed, ...unused, ...warnings].map(
      (text) => html('li', {}, text));
}

/** @param {any[]} entries The summary's `users`. */
export function userTable(entries) {
  /** @type {[string, string, (value: number, entry: any) => string][]} */
  const all = [
    ['goodput', 'goodput_bps', (bps) => scaled(bps, 'bit/s')],
    ['lost', 'lost', (lost, {sent}) => percent(lost, sent)],
    ['marked', 'marked', (marked, {sent}) => percent(marked, sent)],
    ['round trip', 'mean_round_trip_ns', span],
    ['objects', 'objects', (count) => scaled(count)],
    ['object p50', 'object_p50_ns', span],
    ['object p95', 'object_p95_ns', span],
    ['video rate', 'video_bps', (bps) => scaled(bps, 'bit/s')],
    ['stalls', 'stalls', (count, {stalled_ns}) => count > 0 ? `${scaled(count)} (${span(stalled_ns)})` : '0'],
  ];
  const columns = all.filter(([, key]) => entries.some((entry) => key in entry));
  const rows = entries.map((entry) => {
    const cells =
        columns.map(([, key, show]) => typeof entry[key] === 'number' ? show(entry[key], entry) : '–');
    return [
      `traffic.${entry.entry}: ${entry.from} → ${entry.to}`, entry.model, scaled(entry.flows), ...cells
    ];
  });
  return table(['traffic', 'model', 'flows', ...columns.map(([heading]) => heading)], rows);
}

/** @param {any[]} worst Those of the summary's `exact_check`. */
export function checkTable(worst) {
  const signed = (/** @type {number} */ value) => `${value > 0 ? '+' : ''}${value.toFixed(2)}`;
  return table(
      ['pair', 'packets', 'mean delay, ms', 'loss, points', 'agrees'],
      worst.map(
          (pair) =>
              [`${pair.from} → ${pair.to}`, scaled(pair.packets),
               pair.delay_off_ns === null ? '–' : signed(pair.delay_off_ns / 1e6),
               signed(100 * pair.loss_off), pair.agrees ? 'yes' : html('b', {class: 'bad'}, 'no')]));
}

/** @param {any[]} hosts */
export function hostTable(hosts) {
  return table(
      ['host', 'state', 'nodes down', 'CPU', 'peak memory', 'clock error'],
      hosts.map(
          (host) =>
              [host.name,
               host.state === 'up' ?
                   'up' :
                   html(
                       'b', {class: 'bad'},
                       host.state === 'down' ? `down at ${span(host.down_at_ns)}` : host.state),
               String(host.nodes_down.length),
               `${figures(host.cpu_s)} s`,
               scaled(host.peak_rss_bytes, 'B'),
               span(host.clock_error_ns),
  ]));
}

/**
 * A table each for satellites, gateways and links, since a gateway's load would hide every satellite's.
 * @param {NodeRow[]} nodes Each kind's busiest first, like the links.
 * @param {LinkRow[]} links
 * @param {string} per Follows each count's heading.
 */
export function busiestTables(nodes, links, per = '') {
  const bar = (/** @type {number} */ share) => html('div', {class: 'bar', style: `width:${100 * share}%`});
  const ofNodes = ['satellite', 'gateway'].map((kind) => {
    const listed = nodes.filter((node) => node.kind === kind).slice(0, BUSIEST_LISTED);
    const rows = listed.map(({node, packets, ...counts}) => {
      const rest = [scaled(counts.bytes, 'B'), scaled(counts.queue_full), scaled(counts.no_link)];
      return [node, bar(packets / listed[0].packets), scaled(packets), ...rest];
    });
    return table(
        [kind, '', ...['packets', 'bytes', 'queue_full', 'no_link'].map((count) => count + per)], rows);
  });
  const rows = links.slice(0, BUSIEST_LISTED).map(({from, to, bytes}) => {
    return [`${from} › ${to}`, bar(bytes / links[0].bytes), scaled(bytes, 'B')];
  });
  const ofLinks = table(['link on a real path', '', `real bytes${per}`], rows);
  return [...ofNodes, ofLinks].filter((made) => made.tBodies[0].rows.length > 0);
}

/** @param {Flow} pair */
function meanDelay({delivered, propagation_ns, wait_ns, error_ns}) {
  const totals =
      delivered.map((count, index) => count * sum([propagation_ns[index], wait_ns[index], error_ns[index]]));
  return sum(delivered) > 0 ? span(sum(totals) / sum(delivered)) : '–';
}

/**
 * By heading. The share whose TTL ran out is part of the loss, and has a column if any pair has some.
 * @param {Flow[]} flows
 * @returns {Record<string, (flow: Flow) => string>}
 */
export const flowColumns = (flows) => ({
  'packets': ({packets}) => scaled(sum(packets)),
  'lost': ({packets, queue_full, no_link, host_lost}) =>
      percent(sum(queue_full) + sum(no_link) + sum(host_lost), sum(packets)),
  ...flows.some(({expired}) => sum(expired) > 0) &&
      {'by TTL': ({packets, expired}) => percent(sum(expired), sum(packets))},
  'mean delay': meanDelay,
});

/**
 * One row for each pair, which calls `choose` when it is clicked.
 * @template {{from: string, to: string}} Row
 * @param {Row[]} pairs
 * @param {Row|undefined} chosen
 * @param {(pair: Row) => void} choose
 * @param {Record<string, (pair: Row) => string>} columns By heading.
 */
export function pairTable(pairs, chosen, choose, columns) {
  const rows = pairs.map((pair) => {
    const name = html('button', {}, html('span', {}, `${pair.from} →`), ' ', html('span', {}, pair.to));
    return [name, ...Object.values(columns).map((cell) => cell(pair))];
  });
  const made = table(['from → to', ...Object.keys(columns)], rows);
  [...made.tBodies[0].rows].forEach((row, index) => {
    row.classList.toggle('chosen', pairs[index] === chosen);
    row.onclick = () => choose(pairs[index]);
  });
  return made;
}

/**
 * A pair's largest bursts of loss, if it had any. A click on one calls `show` with its seconds.
 * @param {Pair} pair
 * @param {(first: number, last: number) => void} show
 */
export function burstTable({bursts, bursts_left_out}, show) {
  if (bursts.length === 0) return [];
  const rows = bursts.map(({cause, packets, first_id, first_ns, last_ns}) => {
    const button = html('button', {title: 'Zoom to it'}, `${(first_ns / 1e9).toFixed(2)} s`);
    button.onclick = () => show(first_ns / 1e9, last_ns / 1e9);
    return [
      cause, button, last_ns > first_ns ? span(last_ns - first_ns) : '', scaled(packets), String(first_id)
    ];
  });
  const rest =
      bursts_left_out > 0 ? [html('p', {class: 'note'}, `and ${bursts_left_out} more, none larger`)] : [];
  return [table(['burst of loss', 'from', 'for', 'packets', 'first id'], rows), ...rest];
}

/** @param {ScenarioEvent[]} events */
export function eventTable(events) {
  return table(
      ['event', 'at', 'until'],
      events.map(({text,
                   at_ns,
                   until_ns}) => [text, `${at_ns / 1e9} s`, until_ns === null ? '' : `${until_ns / 1e9} s`]));
}
