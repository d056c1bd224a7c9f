// A controller for client/typescript_inbox_test.go, which runs it in a page and under Node.
// It reports each step to the test, which may answer with an offer to accept, or a deadline to wait for.

export async function control(member, offices, url) {
  const tell = async (report) => (await fetch(url, { method: "POST", body: JSON.stringify(report) })).json();
  try {
    const [start, end] = [new Date("2025-06-01T12:00:00Z"), new Date("2025-06-01T12:15:00Z")];
    await tell({
      offer: await member.propose({ key: member.newKey(), seller: "m1", buyer: "m0", price: 70_000, amountWh: 5000, start, end }),
    });
    const watch = member.watch({ offices });
    let deadline;
    for await (const news of watch) {
      const items = news.items.map(({ body, ...item }) => item);
      const answer = await tell({
        news: { ...news, items, outage: news.outage?.message },
        lapsed: !!deadline && news.lapsed({ deadline }),
      });
      if (answer.accept) await member.accept(JSON.stringify(answer.accept), { key: member.newKey() });
      if (answer.deadline) watch.expect((deadline = new Date(answer.deadline)));
      if (answer.stop) break;
    }
  } catch (err) {
    await tell({ error: String(err.stack) });
  }
}
