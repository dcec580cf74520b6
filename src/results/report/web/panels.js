// The figures and tables that come from the summary.
import {html, table} from 'dom';
import {figures, percent, scaled, span, sum} from 'format';

/** @param {any} summary */
export function headline({nodes, synthetic, real, releases, handovers, offline}) {
  const tiles = [
    ['Satellites', nodes.satellites.toLocaleString('en'), `and ${scaled(nodes.terminals)} terminals`],
    [
      'Synthetic packets', scaled(synthetic.offered),
      synthetic.offered > 0 ? `${percent(synthetic.delivered, synthetic.offered)} delivered, in ${
                                  span(synthetic.mean_delay_ns)}` :
                              'none'
    ],
    [
      'Real packets', scaled(real.offered),
      real.offered > 0 ? `${percent(real.delivered, real.offered - (real.expired ?? 0))} delivered` : 'none'
    ],
    // The percentile is known only once the hosts' records are merged.
    real.error_p99_ns === null ?
        ['Late real packets', percent(real.late, real.offered), `${scaled(real.late)} over 1 ms late`] :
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
    summary.version && `seed ${summary.seed} · skein ${summary.version}`,
  ];
  return facts.filter(Boolean).join(' · ');
}

/**
 * A lost host's `nodes_down` are its satellites, and then its endpoints.
 * @param {any} host
 * @returns {string[]}
 */
function endpointsDown({nodes_down, endpoints_down, satellites}) {
  if (!satellites) return endpoints_down.map((/** @type {any} */ endpoint) => endpoint.name);
  return nodes_down.slice(sum(satellites.map((/** @type {any} */ run) => run.count)));
}

/** @param {any} summary */
export function reasons(summary) {
  /** @type {any[]} */
  const apps = summary.apps;
  const failures = apps.filter((app) => app.failed)
                       .map((app) => `application ${app.name} failed with status ${app.status}`);
  const killed = apps.filter((app) => app.killed).map((app) => `application ${app.name} had to be killed`);
  const unused =
      apps.filter((app) => app.never_started).map((app) => `application ${app.name} never started`);
  const warnings = summary.warnings ?? [];
  /** @type {any[]} */
  const hosts = summary.hosts;
  const lost = hosts.filter((host) => endpointsDown(host).length > 0)
                   .map((host) => `lost with ${host.name}: ${endpointsDown(host).join(', ')}`);
  const blame = summary.blame ? [summary.blame.text] : [];
  return [...summary.reasons, ...blame, ...lost, ...failures, ...killed, ...unused, ...warnings].map(
      (text) => html('li', {}, text));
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
 * @param {NodeRow[]} nodes Busiest first.
 * @param {string} per Follows each count's heading.
 */
export function nodeTable(nodes, per = '') {
  return table(
      ['node', '', ...['packets', 'bytes', 'queue_full', 'no_link'].map((count) => count + per)],
      nodes.map(
          (node) =>
              [node.node,
               html('div', {class: 'bar', style: `width:${90 * node.packets / nodes[0].packets}px`}),
               scaled(node.packets),
               scaled(node.bytes, 'B'),
               scaled(node.queue_full),
               scaled(node.no_link),
  ]));
}

/** @param {Flow} pair */
function meanDelay({delivered, propagation_ns, wait_ns, error_ns}) {
  const totals =
      delivered.map((count, index) => count * sum([propagation_ns[index], wait_ns[index], error_ns[index]]));
  return sum(delivered) > 0 ? span(sum(totals) / sum(delivered)) : '–';
}

/**
 * One row for each pair, which calls `choose` when it is clicked.
 * @template {Flow} Row
 * @param {Row[]} pairs
 * @param {Row|undefined} chosen
 * @param {(pair: Row) => void} choose
 * @param {Record<string, (pair: Row) => string>} more Further columns, by heading.
 */
export function pairTable(pairs, chosen, choose, more = {}) {
  const made =
      table(['from → to', 'packets', 'lost', 'mean delay', ...Object.keys(more)], pairs.map((pair) => {
        const packets = sum(pair.packets);
        return [
          html('button', {}, html('span', {}, `${pair.from} →`), ' ', html('span', {}, pair.to)),
          scaled(packets), percent(packets - sum(pair.delivered), packets), meanDelay(pair),
          ...Object.values(more).map((cell) => cell(pair))
        ];
      }));
  [...made.tBodies[0].rows].forEach((row, index) => {
    row.classList.toggle('chosen', pairs[index] === chosen);
    row.onclick = () => choose(pairs[index]);
  });
  return made;
}

/** @param {ScenarioEvent[]} events */
export function eventTable(events) {
  return table(
      ['event', 'at', 'until'],
      events.map(({text,
                   at_ns,
                   until_ns}) => [text, `${at_ns / 1e9} s`, until_ns === null ? '' : `${until_ns / 1e9} s`]));
}
